"""docs/forwarding.md: "A restart can repeat the last few".

A webhook refuses one bulletin, and takes the nine after it. The idle node is then restarted in order three times.

Right: no bulletin comes more than twice.
FAULT_CONTROL=1 takes the first bulletin too.
"""
import http.server
import json
import threading
import time
from typing import Any

from handrig import befriend, free_port, private_namespaces, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, need
from people_rig import set_forwards
from warnings_rig import allow

taken: list[str] = []


class Pager(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        text = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["text"]
        if takes := CONTROL or text != "warning 0":
            taken.append(text)
        self.send_response(200 if takes else 400)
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
for i in range(10):
    office.cli("bulletin", f"warning {i}")
need(until(40, lambda: "warning 9" in taken), "the webhook takes the bulletins")
for _ in range(3):
    time.sleep(5)
    home.stop()
    boot(home)
time.sleep(5)
verdict(max(map(taken.count, taken)) <= 2, f"the webhook took {len(set(taken))} bulletins {len(taken)} times")
