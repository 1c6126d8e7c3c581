"""On top of handrig: a WebSocket way that has a delay and can be cut."""
from __future__ import annotations

import queue
import socket
import threading
import time

from handrig import Node, free_port


def spawn(work, *args) -> None:
    threading.Thread(target=work, args=args, daemon=True).start()


class Pipe:
    """Leads to a node's WebSocket port. While it is cut, bytes wait, as in TCP."""

    def __init__(self, to: Node, delay: float) -> None:
        if not hasattr(to, "ws"):
            to.ws = free_port()
            to.cli("init", to.name, "--listen-ws", f"127.0.0.1:{to.ws}")
        self.to, self.delay, self.cut, self.connections, self.bytes, port = to, delay, False, 0, 0, free_port()
        self.address = f"ws://127.0.0.1:{port}"
        spawn(self._serve, socket.create_server(("127.0.0.1", port)))

    def _serve(self, listener: socket.socket) -> None:
        while True:
            near = listener.accept()[0]
            if self.cut:
                near.close()
                continue
            self.connections += 1
            spawn(self._carry, near, socket.socket())

    def _carry(self, source: socket.socket, sink: socket.socket) -> None:
        flying: queue.Queue[tuple[float, bytes]] = queue.Queue()
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def land() -> None:
            try:
                while True:
                    due, data = flying.get()
                    time.sleep(max(0.0, due - time.monotonic()))
                    while self.cut:
                        time.sleep(0.2)
                    if not sink.getsockname()[1]:
                        sink.connect(("127.0.0.1", self.to.ws))
                        spawn(self._carry, sink, source)
                    if not data:
                        return sink.shutdown(socket.SHUT_WR)
                    self.bytes += len(data)
                    sink.sendall(data)
            except OSError:
                try:
                    source.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass

        spawn(land)
        try:
            while data := source.recv(65536):
                flying.put((time.monotonic() + self.delay, data))
        except OSError:
            pass
        flying.put((time.monotonic() + self.delay, b""))
