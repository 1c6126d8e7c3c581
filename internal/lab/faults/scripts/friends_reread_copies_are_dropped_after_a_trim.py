"""Promise 8 (K3, D17): "What was confirmed lasts as long as one disk that holds it." docs/store.md: records that can be read again count as turned up late.

A home has 50 unread letters and 50 accepted ones, with copies at its hub. It loses its disk, and the hub's files with those copies give EIO (by strace).
The home catches up without them, and sends so much other mail (FAULT_CASE letters of 60 kB, by default 20) that its log is trimmed. Then the hub can read the files again.

Right: all 100 letters come back. FAULT_CONTROL=1: no other mail, so no trim.
"""
import collections
import os
import time
from pathlib import Path

from handrig import VOLTMESH, Node, befriend, private_namespaces, until, verdict

private_namespaces()
from plain_rig import CASE, CONTROL, covered, lose_disk, need, said, up, within

home, hub, clinic = Node("home"), Node("hub"), Node("clinic")
befriend(home, hub)
befriend(hub, clinic)
up(home, hub, clinic)
bodies = [b"need insulin, no. %d" % i for i in range(50)]
unread = [clinic.send(home, body, "1h") for body in bodies]
within(30, lambda: clinic.state(unread[-1]) == "delivered", "mail is delivered")
clinic.kill()
ids = [home.send(clinic, body, "1h") for body in bodies]
need(all(ids), "the letters are accepted")
covered(home)
lose_disk(home)

hub.process.terminate()
hub.process.wait()
paths = [f"--trace-path={path}" for path in (hub.dir / "data/store-2.db").glob("home.*")]
hub.program = ["strace", "-f", "-qq", "-D", "-o", "/dev/null", "-e", "trace=pread64", "-e", "inject=pread64:error=EIO", *paths, VOLTMESH]
hub.start()
within(40, lambda: said(hub, "is damaged"), "the error is taken for damage")
home.start()
within(40, lambda: said(home, "caught up"), "the home catches up")
within(30, lambda: home.send(hub, b"later", "1h"), "a later letter is accepted")
for _ in range(0 if CONTROL else int(CASE or 20)):
    last = home.send(hub, os.urandom(60_000), "1h")
    within(30, lambda last=last: home.state(last) == "delivered", "other mail passes")
time.sleep(5)
tracer = int(Path(f"/proc/{hub.process.pid}/status").read_text().split("TracerPid:")[1].split()[0])
need(tracer, "strace runs")
os.kill(tracer, 9)
until(20, lambda: said(hub, "can be read again"))
time.sleep(8)
clinic.start()
right = until(40, lambda: sorted(clinic.inbox()) == sorted(home.inbox()) == sorted(bodies) and all(home.state(i) == "delivered" for i in ids))
verdict(right is not None, f"the hub read them again: {bool(said(hub, 'can be read again'))}; the home has {len(home.inbox())} of 50 letters, whose sender says "
        f"{dict(collections.Counter(map(clinic.state, unread)))}; the clinic has {len(clinic.inbox())} of 50, states {dict(collections.Counter(map(home.state, ids)))}")
