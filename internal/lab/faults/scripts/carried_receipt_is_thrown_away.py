#!/usr/bin/env python3
"""CO1 ("its receipt comes back"), CO3 (within 30 s of a path being up). The known issue lasts only "until one can" write.

Harbor has carried home's letter to the clinic, and holds the receipt. The clinic is off again. Harbor, which is home's only friend,
restarts with its disk read-only. Home comes on, and 25 s later the disk is made writable.

Right: the letter is `delivered` within 30 s of the repair (60 are given).
FAULT_CONTROL=1: home comes on just after the repair.
"""
import time

from couriers_rig import CONTROL, carried, chain, deliver, need, off, offer, on, outbox_line, up
from disks_rig import ext4
from handrig import private_namespaces, sh, until, verdict

private_namespaces()
home, harbor, clinic = nodes = chain("home", "harbor", "clinic")
disk = ext4(harbor, 48)
up(*nodes)
deliver(home, clinic, b"hello")
off(clinic)
id = offer(home, clinic, b"we need insulin")
carried(home, id, harbor)
off(home)
on(clinic)
need(until(40, lambda: b"we need insulin" in clinic.inbox()), "the letter is brought")
time.sleep(5)
off(clinic)
off(harbor)
sh("mount", "-o", "remount,ro", disk)
harbor.start()
time.sleep(12)
if not CONTROL:
    home.start()
time.sleep(25)
sh("mount", "-o", "remount,rw", disk)
if CONTROL:
    time.sleep(5)
    home.start()
took = until(60, lambda: home.state(id) == "delivered")
verdict(took is not None, f"the clinic has read the letter; after the repair it is {home.state(id)} (delivered after {took} s): {outbox_line(home, id)!r}")
