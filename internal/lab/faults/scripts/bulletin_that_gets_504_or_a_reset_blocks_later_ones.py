"""docs/forwarding.md: "A bulletin that the server refuses, or fails on six times, is retried too, but later ones pass it."

A webhook fails on one bulletin, and takes all else. FAULT_CASE says how: with a status (504 by default, as a proxy answers for a script that hangs),
or `reset`, which resets the connection. A second bulletin follows.

Right: the webhook gets the second bulletin within 45 s. FAULT_CONTROL=1 answers 500 instead.
"""
import http.server
import json
import os
import socket
import struct
import threading
from typing import Any

from handrig import befriend, free_port, private_namespaces, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot
from people_rig import set_forwards
from warnings_rig import allow

HOW: str = "500" if CONTROL else os.environ.get("FAULT_CASE") or "504"
taken: list[str] = []
failed: list[str] = []


class Pager(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        text = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["text"]
        (taken if text.isascii() else failed).append(text)
        if HOW == "reset" and not text.isascii():
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            os.close(self.connection.detach())
            return
        self.send_response(200 if text.isascii() else int(HOW))
        self.end_headers()

    def log_message(self, *args: Any) -> None:
        pass


port = free_port()
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Pager).serve_forever, daemon=True).start()
office, home = Host("office"), Host("home")
befriend(office, home)
set_forwards(home, {"name": "pager", "webhook": f"http://127.0.0.1:{port}/"})
boot(office, home)
allow(office)
office.cli("bulletin", "high tide tonight \U0001f30a")
office.cli("bulletin", "leave the shore now")
until(45, lambda: "leave the shore now" in taken)
verdict("leave the shore now" in taken, f"the webhook failed {len(failed)} times ({HOW}), and took {taken}")
