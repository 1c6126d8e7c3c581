"""docs/recovery.md: after a restore, "a forward that you deleted or changed sends nothing, and the status names it". F75 was the same kind.

A pager service has one URL, and tells its accounts apart by the token. After the backup, the owner moves the forward to another account by changing `token`.
The machine is ruined and restored. Three letters come.

Right: the former account gets none, and they stay in the inbox.
FAULT_CONTROL=1 changes the URL too.
"""
from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
import http.server, threading
from operator_rig import CONTROL, Host, boot, deliver, need, settle
from people_rig import reload, set_forwards

taken = []


class Pager(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        taken.append(self.headers["Authorization"].split()[1])
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 23080), Pager).serve_forever, daemon=True).start()
home, clinic, url = Host("home"), Host("clinic"), "http://127.0.0.1:23080/page"
befriend(home, clinic)
set_forwards(clinic, {"name": "pager", "webhook": url, "token": "former-nurse"})
boot(home, clinic)
backup = clinic.backup()
set_forwards(clinic, {"name": "pager", "webhook": url + "2" * CONTROL, "token": "new-nurse"})
reload(clinic)
deliver(home, clinic, [b"test"])
need(until(20, lambda: taken == ["new-nurse"] and clinic.unread() == [] and clinic.status()["mail"]["covered"]), "the new account gets mail")
clinic.ruin()
clinic.cli("restore", backup)
clinic.start()
settle(home, clinic)
deliver(home, clinic, [b"private %d" % i for i in range(3)])
until(5, lambda: clinic.unread() == [])
verdict("former-nurse" not in taken, f"the former account got {taken.count('former-nurse')} of 3 letters, {len(clinic.unread())} are in the inbox; warnings: {[w['code'] for w in clinic.status().get('warnings') or []]}")
