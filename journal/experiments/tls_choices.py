"""What a phone's offer leads to, and its cost in OpenSSL to the server. The phone is `openssl s_client`."""

import socket
import ssl
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from layerfold.trust.authority import Authority
from tests.support.python_tls import server_context

AES_FIRST = "-ciphersuites TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384 -cipher ECDHE+AES128:ECDHE+AES256"
PHONES = {
    "this system's own, TLS 1.3": "",
    "X25519 first, TLS 1.3": f"-groups X25519:P-256:P-384 {AES_FIRST}",
    "X25519 first, TLS 1.2": f"-groups X25519:P-256:P-384 {AES_FIRST} -tls1_2",
    "only P-256, TLS 1.3": f"-groups P-256 {AES_FIRST}",
    "only P-256, TLS 1.2": f"-groups P-256 {AES_FIRST} -tls1_2",
}


def context_for(identity, way):
    context = server_context(identity)
    context.options |= ssl.OP_CIPHER_SERVER_PREFERENCE
    if way.startswith("phone's order"):
        context.options &= ~ssl.OP_CIPHER_SERVER_PREFERENCE
    if way.endswith("no tickets"):
        context.num_tickets = 0
    if way.startswith("only"):
        context.set_ecdh_curve(way.split()[1])
    return context


def handshake(listener, context, offer):
    command = f"openssl s_client -brief -no-CAfile -no-CApath -no-CAstore {offer}"
    command += f" -connect 127.0.0.1:{listener.getsockname()[1]}"
    with subprocess.Popen(command.split(), stdin=-1, stdout=-1, stderr=-1, text=True) as phone:
        connection, _ = listener.accept()
        before_s = time.thread_time()
        try:
            connection = context.wrap_socket(connection, server_side=True)
        except ssl.SSLError:
            return 0, "refused"
        spent_s = time.thread_time() - before_s
        connection.shutdown(socket.SHUT_WR)
        said = phone.communicate()[1].splitlines()
        connection.close()
    return spent_s, " ".join(line.split(": ")[1] for line in said if "Temp Key" in line or "suite" in line)


with tempfile.TemporaryDirectory() as folder, socket.create_server(("127.0.0.1", 0)) as listener:
    identity = Authority.open_or_create(Path(folder)).issue("a", ["127.0.0.1"], for_phones=True)
    for way in (
        "server's order",
        "only X25519",
        "only prime256v1",
        "phone's order",
        "phone's order, no tickets",
    ):
        context = context_for(identity, way)
        for name, offer in PHONES.items():
            costs_s, outcomes = zip(*(handshake(listener, context, offer) for _ in range(41)), strict=True)
            print(f"{way} | {name} | {1000 * statistics.median(costs_s):.2f} ms | {outcomes[0]}", flush=True)
