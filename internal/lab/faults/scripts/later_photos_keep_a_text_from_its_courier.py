#!/usr/bin/env python3
"""CO1, CO2 (couriers that are reachable and have room have a message within 35 s), CO9 ("The rest waits at its sender").

No fault. A home sends a short text and then four photos to each of four relatives, who are off. All ask for couriers. The first three
take about 800 kB of its 1 MiB, so the fourth text fits, and three of its photos. After 45 s the home is switched off and the relatives come on.

Right: every relative gets the text.
FAULT_CASE=disk: there is one relative, and the courier has a small disk with room for the text, but not for all the photos.
FAULT_CONTROL=1: the last relative's photos are sent 15 s after her text.
"""
import os
import time

from couriers_rig import CASE, CONTROL, carriers, chain, deliver, off, offer, on, outbox_line, up
from disks_rig import tmpfs
from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
home, harbor = chain("home", "harbor")
relatives = [Node(name) for name in ("ana", "bo", "cy", "di")[:1 if CASE else 4]]
for relative in relatives:
    befriend(harbor, relative)
if CASE:
    os.environ["VOLTMESH_IN_MEMORY"] = "1"
    tmpfs(harbor, 3)
up(home, harbor, *relatives)
for relative in relatives:
    deliver(home, relative, b"hello")
off(*relatives)
for relative in relatives:
    text = offer(home, relative, b"we are safe")
    if CONTROL and relative is relatives[-1]:
        time.sleep(15)
    for _ in range(4):
        offer(home, relative, os.urandom(65000))
    time.sleep(1)
time.sleep(45)
had, line = carriers(home, text), outbox_line(home, text)
off(home)
on(*relatives)
took = until(45, lambda: all(b"we are safe" in relative.inbox() for relative in relatives))
got = {relative.name: len(relative.inbox()) - 1 for relative in relatives}
verdict(took is not None, f"of 5 letters each, they got {got}; after 45 s the last text had the couriers {had}: {line!r}")
