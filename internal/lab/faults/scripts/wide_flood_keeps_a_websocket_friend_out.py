"""LK3 and T4: where UDP is blocked friends link by WebSocket, and mail flows once a path has been up for 30 s.

A home reaches its only friend, a hub, by ws:// over a round trip of 0.6 s. A stranger opens 1,000 connections a second (FAULT_RATE) to the hub's
listener from 200 networks, or with FAULT_FROM=own from the home's address, and sends nothing. As with plain TCP, the hub sees the home's connection
when its request comes. With FAULT_CASE=tunnel it sees it 0.3 s sooner, as through a proxy's tunnel.

Right: the home links within 30 s. FAULT_CONTROL=1 has 20 connections a second.
"""
import collections
import itertools
import os
import socket
import threading
import time

from handrig import Node, free_port, private_namespaces, until, verdict

private_namespaces()
from doors_rig import CONTROL, soon

RATE = 20 if CONTROL else int(os.environ.get("FAULT_RATE", 1000))
hub, home, port = Node("hub"), Node("home"), free_port()
path = socket.create_server(("127.0.0.1", free_port()))
hub.cli("init", "hub", "--listen-ws", f"127.0.0.1:{port}")
home.add(hub, f"ws://127.0.0.1:{path.getsockname()[1]}")
hub.add(home, f"127.0.0.1:{free_port()}")


def carry(source: socket.socket, sink: socket.socket) -> None:
    try:
        while data := source.recv(65536):
            time.sleep(0.3)
            if not sink.getsockname()[1]:
                reach_hub(source, sink)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def reach_hub(near: socket.socket, far: socket.socket) -> None:
    far.connect(("127.0.0.1", port))
    threading.Thread(target=carry, args=(far, near), daemon=True).start()


def relay() -> None:
    while True:
        near, far = path.accept()[0], socket.socket()
        if os.environ.get("FAULT_CASE") == "tunnel":
            reach_hub(near, far)
        threading.Thread(target=carry, args=(near, far), daemon=True).start()


def stranger() -> None:
    held: collections.deque[socket.socket] = collections.deque()
    began = time.monotonic()
    for i in itertools.count():
        address = "127.0.0.1" if os.environ.get("FAULT_FROM") == "own" else f"127.{1 + i % 200}.0.1"
        try:
            held.append(socket.create_connection(("127.0.0.1", port), 1, (address, 0)))
        except OSError:
            pass
        if len(held) > 300:
            held.popleft().close()
        time.sleep(max(0, began + i / RATE - time.monotonic()))


hub.start()
soon(20, hub.status, "the hub runs")
for job in (relay, stranger):
    threading.Thread(target=job, daemon=True).start()
time.sleep(4)
home.start()
took = until(30, lambda: home.links().get("hub"))
verdict(took is not None, "the home had no link after 30 s" if took is None else f"the home linked after {took} s")
