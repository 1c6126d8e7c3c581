"""What the scripts on paths and topology share, on top of handrig: a further way between two friends, and a record of delays."""
from __future__ import annotations

import base64
import itertools
import socket
import threading
import time
import urllib.parse
from collections import Counter
from typing import Any

from handrig import Node, Way, Wire, free_port, until

now = time.monotonic
_report = threading.excepthook
threading.excepthook = lambda e: e.exc_type is FileNotFoundError or _report(e)  # a reader can outlive its node's folder


def spawn(work: Any, *args: Any) -> threading.Thread:
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


class Road(Wire):
    """Like a Wire, but it adds no friend. a reaches b at addresses[0], and b reaches a at addresses[1]."""

    def __init__(self, a: Node, b: Node, host: str = "127.0.0.1", ports: tuple[int, int] | None = None, **way: Any) -> None:
        self.ends, self.ways, self.alter = (a, b), (Way(**way), Way(**way)), lambda side, packet: packet
        self.ports = ports or (free_port(), free_port())
        self.addresses = [f"{host}:{port}" for port in self.ports]
        self.sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in "ab"]
        for s, port in zip(self.sockets, self.ports):
            s.bind((host, port))
        spawn(self._carry)


def carried(wire: Wire) -> int:
    return sum(w.sent_bytes for w in wire.ways)


def link(node: Node, friend: Node) -> dict:
    return next(f for f in node.status()["friends"] if f["name"] == friend.name)


class Record:
    """Offers numbered letters, reads and acknowledges them at their destinations, and knows how long each took."""

    def __init__(self) -> None:
        self.numbers, self.readers = itertools.count(), set[str]()
        self.offered, self.arrived, self.refused, self.hops, self.twice = {}, {}, Counter[int](), {}, 0

    def send(self, sender: Node, to: Node, size: int = 60, query: str = "deadline=1h") -> int | None:
        if to.name not in self.readers:
            self.readers.add(to.name)
            spawn(self._read, to)
        number, began = next(self.numbers), now()
        code = sender.call(f"/v1/send/{to.name}?{query}", f"{number} ".encode().ljust(size, b"x"), timeout=200)[0]
        if code != 202:
            self.refused[code] += 1
            return None
        self.offered[number] = began
        return number

    def insist(self, sender: Node, to: Node, size: int) -> int:
        while (number := self.send(sender, to, size)) is None:
            time.sleep(0.3)
        return number

    def time_of(self, sender: Node, to: Node, size: int, limit: float, count: int = 1) -> float | None:
        """The seconds until that many letters have arrived, or None. A refused offer is repeated."""
        numbers: list[int] = []
        spawn(lambda: [numbers.append(self.insist(sender, to, size)) for _ in range(count)])
        return until(limit, lambda: len(numbers) == count and all(n in self.arrived for n in numbers))

    def delay(self, number: int | None) -> float | None:
        return round(self.arrived[number] - self.offered[number], 1) if number in self.arrived else None

    def drain(self, limit: float) -> float | None:
        return until(limit, lambda: all(n in self.arrived for n in list(self.offered)))

    def late(self) -> int:
        return sum(self.arrived.get(n, 1e12) - at > 30 for n, at in list(self.offered.items()))

    def __str__(self) -> str:
        took = sorted(self.delay(n) for n in list(self.offered) if n in self.arrived) or [None]
        return (f"{len(self.arrived)} of {len(self.offered)} arrived, {self.late()} not within 30 s, median {took[len(took) // 2]} s, worst {took[-1]} s, "
                f"refused {dict(self.refused)}, read twice {self.twice}")

    def _read(self, node: Node) -> None:
        while True:
            code, page = node.call("/v1/inbox?wait=20s" + (f"&after={urllib.parse.quote(node.cursor)}" if node.cursor else ""))
            if code != 200:
                time.sleep(0.2)
                continue
            node.cursor = page["cursor"]
            for message in page["messages"] or []:
                number = int(base64.b64decode(message["body"]).split()[0])
                self.twice += number in self.arrived
                self.arrived[number], self.hops[number] = now(), message["hops"]
            if page["messages"]:
                spawn(node.ack)
