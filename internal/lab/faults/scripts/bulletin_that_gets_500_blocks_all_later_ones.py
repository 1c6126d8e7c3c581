"""docs/forwarding.md: "A bulletin that the server refuses is retried too, but later ones pass it."

A webhook answers 500 to one bulletin, as a script does that fails on an emoji, and takes all else. A second bulletin follows, and then a letter.

Right: the webhook gets the second bulletin within 45 s.
FAULT_CONTROL=1 answers 400 instead.
"""
import http.server
import json
import threading
from typing import Any

from handrig import befriend, free_port, private_namespaces, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, need
from people_rig import deliver, set_forwards
from warnings_rig import allow

taken: list[str] = []


class Pager(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        text = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["text"]
        if text.isascii():
            taken.append(text)
        self.send_response(200 if text.isascii() else 400 if CONTROL else 500)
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
deliver(office, "home", [b"a letter"])
need(until(10, lambda: "a letter" in taken), "the webhook takes mail")
until(45, lambda: "leave the shore now" in taken)
verdict("leave the shore now" in taken, f"the webhook took {taken}")
