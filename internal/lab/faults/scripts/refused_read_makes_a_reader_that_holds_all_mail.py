"""G2: a refusal means that the node has not acted. C5: a cursor of another node gets 400. RD1, RD2, C4.

A program calls `GET /v1/inbox?reader=test&after=CURSOR` once at the wrong node, gets 400 `bad_cursor`, and goes away.
The node's own program then reads and acknowledges three letters.

Right: they are freed.
FAULT_CONTROL=1 has a bad `wait` as the call's mistake, which is refused with 400 too.
"""
import urllib.parse

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from clients7_rig import CONTROL, api, deliver, mail, need, run, up

clinic, home = Node("clinic"), Node("home")
befriend(clinic, home)
up(clinic, home)
deliver(clinic, "home", b"hello")
cursor = urllib.parse.quote(api(home, "GET", "/v1/inbox")[1]["cursor"])
code, answer = api(clinic, "GET", "/v1/inbox?reader=test&" + ("wait=soon" if CONTROL else f"after={cursor}"))
need(code == 400, f"the read is refused: {code} {answer}")
for n in range(3):
    deliver(home, "clinic", b"letter %d" % n)
need(run(clinic, "inbox", "--exec", "cat")[0] == 0, "the program acknowledges")
until(5, lambda: mail(clinic)["unread"] == 0)
verdict(mail(clinic)["unread"] == 0, f"after 400 {answer['code']}, {mail(clinic)['unread']} acknowledged letters stay; readers: {clinic.cli('reader', 'list')!r}")
