#!/usr/bin/env python3
"""CO1, CO4, and docs/couriers.md: after a cancel, couriers "drop all that they carry from you to that node ... and then take the rest again".

No fault. Harbor has a small disk, and carries two texts. Four photos follow, for which it has no room. The first text is cancelled.
45 s later home is switched off, and the clinic comes on. Harbor's settings never change.

Right: the clinic gets the second text. FAULT_CONTROL=1: nothing is cancelled.
"""
import os
import time

from couriers_rig import CONTROL, carried, carriers, chain, deliver, need, off, offer, on, up
from disks_rig import tmpfs
from handrig import private_namespaces, until, verdict

private_namespaces()
os.environ["VOLTMESH_IN_MEMORY"] = "1"
home, harbor, clinic = nodes = chain("home", "harbor", "clinic")
tmpfs(harbor, 3)
up(*nodes)
deliver(home, clinic, b"hello")
off(clinic)
typo, text = offer(home, clinic, b"we need inslin"), offer(home, clinic, b"we need insulin")
carried(home, text, harbor)
for _ in range(4):
    offer(home, clinic, os.urandom(65000))
time.sleep(10)
need(carriers(home, text) == ["harbor"], "harbor still has the text")
if not CONTROL:
    need(home.call(f"/v1/sent/{typo}/cancel", b"")[0] == 200, "the cancel is taken")
time.sleep(45)
had = carriers(home, text)
off(home)
on(clinic)
took = until(40, lambda: b"we need insulin" in clinic.inbox())
verdict(took is not None, f"the other text then had the couriers {had}, and came after {took} s")
