# ruff: noqa
"""links.py take | links.py give HOST: plain TCP with BBR on eight connections for 15 s."""

import socket, sys, threading, time

got = [0]


def take(one):
    inbox = bytearray(1 << 20)
    while n := one.recv_into(inbox):
        got[0] += n


def give():
    one = socket.create_connection((sys.argv[2], 7999))
    one.setsockopt(6, socket.TCP_CONGESTION, b"bbr")
    data = bytes(1 << 20)
    while True:
        one.sendall(data)
        got[0] += len(data)


def listen():
    server = socket.create_server(("0.0.0.0", 7999))
    while True:
        threading.Thread(target=take, args=server.accept()[:1], daemon=True).start()


if sys.argv[1] == "take":
    threading.Thread(target=listen, daemon=True).start()
time.sleep(2)
for _ in range(8 * (sys.argv[1] == "give")):
    threading.Thread(target=give, daemon=True).start()
time.sleep(4)
was = got[0]
time.sleep(10)
print(sys.argv[1], (got[0] - was) * 8 / 1e7, "Mbit/s")
time.sleep(2 + (sys.argv[1] == "take"))
