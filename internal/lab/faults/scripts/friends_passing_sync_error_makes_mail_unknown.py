#!/usr/bin/env python3
"""D15: "If a node loses its disk and its friends hold its whole history, senders notice only a delay: nothing becomes `unknown`."

A clinic has two friends, and an office writes to it all the time. One friend's syncs and truncations fail for 5 s; its reads work and it loses nothing. The other is sound.
One second into that, the clinic loses its disk and starts again.

Right: every letter is delivered. FAULT_CONTROL=1: no sync fails.
"""
import atexit
import collections
import os
import subprocess
import threading
import time

from handrig import Node, Wire, befriend, private_namespaces, until, verdict

private_namespaces()
from disks_rig import beside
from plain_rig import CONTROL, lose_disk, mail, said, up

office, mast, hub, clinic = (Node(name) for name in ("office", "mast", "hub", "clinic"))
befriend(office, mast)
Wire(mast, clinic, delay=0.03)
befriend(hub, clinic)
up(office, mast, hub, clinic)
ids, over = [], threading.Event()


def load() -> None:
    while not over.wait(0.05):
        if id := office.send(clinic, b"need insulin", "1h"):
            ids.append(id)


writer = beside(load)
time.sleep(3)
calls = "lookup_dcookie" if CONTROL else "fsync,fdatasync,ftruncate"  # the first is never called
tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(hub.process.pid), "-e", "trace=" + calls, "-e", f"inject={calls}:error=EIO"])
atexit.register(tracer.kill)
time.sleep(1)
lose_disk(clinic)
clinic.start()
time.sleep(4)
tracer.terminate()
time.sleep(5)
over.set()
writer.join()
until(40, lambda: mail(office)["pending"] == 0)
time.sleep(2)
states = collections.Counter(map(office.state, ids))
verdict(set(states) == {"delivered"}, f"{dict(states)}, of which {len(clinic.inbox())} arrived; the log says {[line[20:] for line in said(clinic, 'caught up')]}")
