"""BU4; docs/bulletins.md: a withdrawn bulletin ends. forward.go: it "sends none that has ended meanwhile".

A pager's server takes 8 s to refuse one bulletin (503 at first, then 403). The office sends another, and withdraws it while the first is being retried.

Right: no request for it begins after the clinic's board has dropped it. FAULT_CONTROL=1 has the server answer 503 instead.
"""
from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
import http.server, json, threading, time
from operator_rig import CONTROL, Host, boot, need
from people_rig import set_forwards
from warnings_rig import allow, board

tries = []


class Pager(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        text = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["text"]
        tries.append((text, time.monotonic()))
        time.sleep(8 * ("FREE" in text))
        self.send_response(204 if "FREE" not in text else 503 if CONTROL or len(tries) == 1 else 403)
        self.end_headers()

    def log_message(self, *_):
        pass


threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 24080), Pager).serve_forever, daemon=True).start()
office, clinic = Host("office"), Host("clinic")
befriend(office, clinic)
set_forwards(clinic, {"name": "pager", "webhook": "http://127.0.0.1:24080/"})
boot(office, clinic)
allow(office)
office.cli("bulletin", "FREE sandbags")
need(until(20, lambda: tries), "the first try")
id = office.cli("bulletin", "go to the school").split()[0]
need(until(30, lambda: len(tries) == 2), "the second try")
office.cli("bulletin", "--withdraw", id)
need(until(5, lambda: board(clinic) == ["FREE sandbags"]), "it ends")
ended = time.monotonic()
time.sleep(12)
late = [round(at - ended, 1) for text, at in tries if "school" in text and at > ended]
verdict(not late, f"the withdrawn bulletin was sent {late} s after its end")
