"""B6, T4, T5: mail flows over a path that is up, and a backlog takes the time that its bytes need. docs/links.md: with no airtime, "mail takes another way".

A village (clinic, east) has two radios to town, on channels of their own: home's has 9,600 bit/s and airtime=1, and the hub's 2,400 bit/s and no limit.
West sends east one letter of 12 kB, which needs about a minute on the hub's radio. No fault.

Right: it is delivered within 150 s.
FAULT_CONTROL=1 leaves out home's radio.
"""
import os

from handrig import Node, Wire, private_namespaces, verdict

private_namespaces()
from ways_rig import CONTROL, Channel, add, arrives, boot, need

west, home, hub, clinic, east = nodes = [Node(name) for name in ("west", "home", "hub", "clinic", "east")]
for node, bit_s, airtime in [(home, 9600, 1), (hub, 2400, 100)][CONTROL:]:
    air = Channel(bit_s, 2)
    radios = [f"kiss:{m.path}?baud=115200&bit_s={bit_s}&airtime={airtime}" for m in air.modems]
    add(node, clinic, radios[0])
    add(clinic, node, radios[1])
Wire(home, hub, delay=0.005), Wire(west, home), Wire(east, clinic)
boot(*nodes, limit=90)
need(arrives(west, east, 30)[0], "mail flows")
took, state = arrives(west, east, 240, os.urandom(int(os.environ.get("FAULT_BYTES", 12000))))
verdict(took is not None and took <= 150, f"{state} after {took or 240} s; the hub's radio has sent for {air.modems[0].air_s:.0f} s")
