#!/usr/bin/env python3
"""Promise 8: "What was confirmed lasts as long as one disk that holds it."

A home accepts 50 letters while its friend is off, and restarts. The files of its log give EIO (by strace), while all else works.
The friend returns, and the home catches up without them and sends it a letter. Then those files can be read again.

Right: each letter arrives once, and is called delivered.
FAULT_CASE=trimmed: so much mail passes meanwhile that the log is trimmed, and the home is killed before the error ends.
FAULT_CASE=waiting: the error ends before the friend returns.
FAULT_CASE=friend: the letters, and 50 unread ones, have copies at the friend. The home loses its disk, and it is those copies that give EIO.
FAULT_CONTROL=1: no read fails.
"""
import collections
import os
import time
from pathlib import Path

from handrig import VOLTMESH, Node, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from plain_rig import CASE, CONTROL, covered, lose_disk, need, said, up, within

home, hub, clinic = Node("home"), Node("hub"), Node("clinic")
befriend(home, hub)
befriend(hub, clinic)
up(home, hub, clinic)
bodies = [b"need insulin, no. %d" % i for i in range(50)]
if CASE == "friend":
    unread = [clinic.send(home, body, "1h") for body in bodies]
    within(30, lambda: clinic.state(unread[-1]) == "delivered", "mail is delivered")
    clinic.kill()
else:
    hub.kill()
    within(40, lambda: not home.links()["hub"], "the link goes down")
ids = [home.send(clinic, body, "1h") for body in bodies]
need(all(ids), "the letters are accepted")
if CASE == "friend":
    covered(home)
    lose_disk(home)

ill, log = (hub, "home.*") if CASE == "friend" else (home, "_own.*")
ill.process.terminate()
ill.process.wait()
call = "lookup_dcookie" if CONTROL else "pread64"  # the first is never called
paths = [f"--trace-path={path}" for path in (ill.dir / "data/store-2.db").glob(log)]
ill.program = ["strace", "-f", "-qq", "-D", "-o", str(tmp() / "trace"), "-e", "trace=" + call, "-e", f"inject={call}:error=EIO", *paths, VOLTMESH]
ill.start()
ill.program = [VOLTMESH]
within(40, lambda: CONTROL or said(ill, "is damaged"), "the error is taken for damage")
if CASE != "waiting":
    (home if CASE == "friend" else hub).start()
    within(40, lambda: CONTROL or said(home, "caught up"), "the home catches up")
    if CASE == "friend":
        clinic.start()
    within(30, lambda: home.send(hub, b"later", "1h"), "a later letter is accepted")
    within(30, lambda: b"later" in hub.inbox(), "it arrives")
if CASE == "trimmed":
    for _ in range(40):
        last = home.send(hub, os.urandom(60_000), "1h")
        within(30, lambda last=last: home.state(last) == "delivered", "other mail passes")
    time.sleep(5)
    home.kill()
    home.start()
else:
    tracer = int(Path(f"/proc/{ill.process.pid}/status").read_text().split("TracerPid:")[1].split()[0])
    need(tracer, "strace runs")
    os.kill(tracer, 9)
if CASE == "waiting":
    hub.start()


def has_all(node: Node) -> bool:
    return sorted(node.inbox()) == sorted(bodies)


right = until(40, lambda: has_all(clinic) and (CASE != "friend" or has_all(home)) and all(home.state(i) == "delivered" for i in ids))
verdict(right is not None, f"the clinic has {len(clinic.inbox())} letters and the home {len(home.inbox())}; "
        f"states {dict(collections.Counter(map(home.state, ids)))}; the log says {[line[20:] for line in said(home, 'all friends')]}")
