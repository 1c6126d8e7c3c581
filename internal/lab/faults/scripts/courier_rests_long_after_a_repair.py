#!/usr/bin/env python3
"""CO3 (each courier brings a message, and its receipt, within 30 s of a path being up), CO1, B6, K2.

Harbor carries a letter from a home that is off. Another program fills harbor's disk. The clinic comes on and reads the letter.
160 s later the disk is freed. The clinic stays on for 90 s more with nothing wrong, and is switched off. Home comes on.

Right: the letter is `delivered` within 30 s of that (45 are given).
FAULT_CONTROL=1: the trouble lasts 15 s. TROUBLE_S sets another length.
"""
import os
import time

from couriers_rig import CONTROL, carried, chain, deliver, mail, need, off, offer, on, up
from disks_rig import ext4, fill
from handrig import private_namespaces, until, verdict

private_namespaces()
trouble_s = int(os.environ.get("TROUBLE_S") or (15 if CONTROL else 160))
home, harbor, street, clinic, school = nodes = chain("home", "harbor", "street", "clinic", "school")
disk = ext4(harbor, 48)
up(*nodes)
deliver(home, clinic, b"hello")
need(until(20, lambda: mail(clinic).get("covered")), "the clinic has its copies")
off(clinic)
id = offer(home, clinic, b"we need insulin")
carried(home, id, harbor)
off(home)
fill(disk)
on(clinic)
time.sleep(trouble_s)
need(b"we need insulin" in clinic.inbox(), "the letter is brought")
(disk / "other-program.log").unlink()
time.sleep(90)
need(not mail(harbor)["disk_full"], "harbor has room")
off(clinic)
on(home)
took = until(45, lambda: home.state(id) == "delivered")
verdict(took is not None, f"the courier's disk was full for {trouble_s} s, and the clinic stayed on 90 s longer; its letter is {home.state(id)}")
