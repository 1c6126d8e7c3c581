"""B6, T4, T5: mail flows over a path that is up, and a backlog takes only the time that its bytes need.

A village (clinic, east) has two radios to town, on channels of their own, at 9,600 bit/s: home's with airtime=1, and the hub's with airtime=10 (FAULT_AIRTIME).
West sends east one letter of 12 kB, which uses up home's radio and is delivered by the hub's. Nothing is then sent for 130 s. No fault.

Right: the hub's radio is about idle in that time, and three texts of 1 kB from the hub to east are delivered within 30 s each.
FAULT_CONTROL=1 gives home's radio airtime=10 too, so the letter does not use it up.
"""
import os
import time

from handrig import Node, Wire, private_namespaces, verdict

private_namespaces()
from ways_rig import CONTROL, Channel, add, arrives, boot, link, need

west, home, hub, clinic, east = nodes = [Node(name) for name in ("west", "home", "hub", "clinic", "east")]
for node, airtime in (home, 10 if CONTROL else 1), (hub, os.environ.get("FAULT_AIRTIME", 10)):
    air = Channel(9600, 2)
    radios = [f"kiss:{m.path}?baud=115200&bit_s=9600&airtime={airtime}" for m in air.modems]
    add(node, clinic, radios[0])
    add(clinic, node, radios[1])
Wire(home, hub, delay=0.005), Wire(west, home), Wire(east, clinic)
boot(*nodes, limit=90)
need(arrives(west, east, 30)[0], "mail flows")
letter = arrives(west, east, 40, os.urandom(12000))
before = air.modems[0].air_s
time.sleep(130)
spent, trouble, texts = round(air.modems[0].air_s - before), link(hub, clinic).get("trouble"), []
while len(texts) < 3 and all(took for took, _ in texts):
    texts.append(arrives(hub, east, 90, os.urandom(1000)))
verdict(spent < 25 and all(took and took <= 30 for took, _ in texts), f"the letter: {letter}; the hub's radio then sent for {spent} of 130 s ({trouble}); the hub's texts: {texts}")
