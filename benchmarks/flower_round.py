"""Flower's fastest server path, taking 30 MB updates: the figure that `layerfold bench` is set against.

    python -m venv /tmp/flower && /tmp/flower/bin/pip install "flwr==1.42.*" psutil
    /tmp/flower/bin/python benchmarks/flower_round.py --tls

This is Flower's best case. It uses the legacy gRPC server with plain FedAvg and no download. Its clients
send one message that was serialised beforehand, so they are not the limit. The first round warms
the server up and is not reported, and later rounds are the fastest.

Flower keeps every update in memory until the round ends, which is why
a round here has 64 phones and not 5,000. Nothing that it receives is saved to a disk.

`--update-bytes 4240000 --phones 448` gives it the bytes of lean updates. FedAvg has no 4-bit format, so they
are still float32, and Flower adds up a seventh of the values that Layerfold does.
"""

import argparse
import json
import os
import queue
import resource
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

os.environ.update(FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1", OMP_NUM_THREADS="1")
os.environ.update(FLWR_LOG_LEVEL="ERROR", OPENBLAS_NUM_THREADS="1")

import flwr
import grpc
import numpy as np
import psutil
from flwr.proto import transport_pb2

CLIENT_PROCESSES = 8


def update_of(seed: int, options: argparse.Namespace) -> list[np.ndarray]:
    values = np.random.default_rng(seed).standard_normal(options.update_bytes // 4, np.float32)
    return np.array_split(values, options.arrays)


def send_updates(options: argparse.Namespace) -> None:
    """Be every phone whose number, modulo the processes, is `options.client`."""
    tensors = flwr.common.ndarrays_to_parameters(update_of(options.client, options))
    result = transport_pb2.ClientMessage.FitRes(
        parameters=transport_pb2.Parameters(tensors=tensors.tensors, tensor_type=tensors.tensor_type),
        num_examples=1,
    )
    message = transport_pb2.ClientMessage(fit_res=result).SerializeToString()
    own_connection = [
        ("grpc.use_local_subchannel_pool", 1),
        ("grpc.max_send_message_length", -1),
        ("grpc.enable_http_proxy", 0),
    ]

    def connect() -> grpc.Channel:
        if not options.tls:
            return grpc.insecure_channel(options.address, own_connection)
        trust = grpc.ssl_channel_credentials(Path(options.folder, "cert.pem").read_bytes())
        return grpc.secure_channel(options.address, trust, own_connection)

    def phone() -> None:
        outbox: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()
        with connect() as channel:
            join = channel.stream_stream(
                "/flwr.proto.FlowerService/Join", response_deserializer=transport_pb2.ServerMessage.FromString
            )
            for order in join(iter(outbox.get, None), wait_for_ready=True):
                outbox.put(message if order.HasField("fit_ins") else None)

    for _ in range(options.client, options.phones, CLIENT_PROCESSES):
        threading.Thread(target=phone).start()


class MeasuredFedAvg(flwr.server.strategy.FedAvg):
    """Times each round from its first instruction to its new model, and checks that model."""

    def __init__(self, options: argparse.Namespace, clients: list[psutil.Process]) -> None:
        self.nothing = flwr.common.ndarrays_to_parameters([np.zeros(1, np.float32)])
        super().__init__(
            fraction_evaluate=0,
            min_fit_clients=options.phones,
            min_available_clients=options.phones,
            initial_parameters=self.nothing,
        )
        self.options, self.clients, self.rounds = options, clients, []
        updates = [np.concatenate(update_of(seed, options)) for seed in range(CLIENT_PROCESSES)]
        phones = [len(range(seed, options.phones, CLIENT_PROCESSES)) for seed in range(CLIENT_PROCESSES)]
        self.expected = np.average(updates, axis=0, weights=phones)

    def clocks(self) -> np.ndarray:
        client_core_s = sum(sum(client.cpu_times()[:2]) for client in self.clients)
        return np.array([time.monotonic(), time.process_time(), client_core_s])

    def configure_fit(self, server_round, parameters, client_manager):
        instructions = super().configure_fit(server_round, self.nothing, client_manager)
        self.started = self.clocks()
        return instructions

    def aggregate_fit(self, server_round, results, failures):
        model, metrics = super().aggregate_fit(server_round, results, failures)
        seconds, core_s, client_core_s = (self.clocks() - self.started).tolist()
        mean, gb = (
            np.concatenate(flwr.common.parameters_to_ndarrays(model)),
            len(results) * self.options.update_bytes / 1e9,
        )
        self.rounds.append(
            {
                "acknowledged": len(results),
                "updates_per_second": round(len(results) / seconds),
                "uploaded_mb_per_second": round(1000 * gb / seconds),
                "server_core_seconds_per_gb": round(core_s / gb, 2),
                "server_cores": round(core_s / seconds, 2),
                "client_cores": round(client_core_s / seconds, 2),
                "peak_memory_gb": round(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6, 1),
                "verified": len(results) == self.options.phones
                and np.allclose(mean, self.expected, atol=1e-4),
            }
        )
        return model, metrics


def certificates(folder: str) -> tuple[bytes, bytes, bytes]:
    """The authority's, the server's, and its key. The curve is that of `layerfold certs`."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=flower"
    command += " -addext subjectAltName=IP:127.0.0.1 -out cert.pem -keyout key.pem"
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
    cert, key = (Path(folder, name).read_bytes() for name in ("cert.pem", "key.pem"))
    return cert, cert, key


def serve(options: argparse.Namespace, folder: str) -> None:
    tls = certificates(folder) if options.tls else None
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[options.cores :] or cores)
    command = [sys.executable, *sys.argv, "--address", address, "--folder", folder, "--client"]
    clients = [
        psutil.Popen([*command, str(index)], stderr=subprocess.DEVNULL) for index in range(CLIENT_PROCESSES)
    ]
    os.sched_setaffinity(0, cores[: options.cores])
    try:
        strategy = MeasuredFedAvg(options, clients)
        server = flwr.server.Server(client_manager=flwr.server.SimpleClientManager(), strategy=strategy)
        server.set_max_workers(options.threads)
        rounds = flwr.server.ServerConfig(num_rounds=1 + options.rounds)
        flwr.server.start_server(server_address=address, server=server, config=rounds, certificates=tls)
    finally:
        for client in clients:
            client.kill()
    for figures in strategy.rounds[1:]:
        print(json.dumps({"flower": flwr.__version__, **figures}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--phones", type=int, default=64)
    parser.add_argument("--update-bytes", type=int, default=30_000_000)
    parser.add_argument("--rounds", type=int, default=3, help="measured rounds, after the warm-up")
    parser.add_argument("--threads", type=int, default=4, help="updates that the server takes at once")
    parser.add_argument("--cores", type=int, default=4, help="pin the server to this many cores")
    parser.add_argument("--arrays", type=int, default=6, help="arrays in an update")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--folder", help=argparse.SUPPRESS)
    parser.add_argument("--client", type=int, help=argparse.SUPPRESS)
    parser.add_argument("--address", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.client is None:
        with tempfile.TemporaryDirectory() as scratch:
            serve(arguments, scratch)
    else:
        send_updates(arguments)
