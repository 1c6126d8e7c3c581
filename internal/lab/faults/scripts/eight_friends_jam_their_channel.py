"""Friends on one radio channel take turns, so their mail moves and the channel does not jam.

Eight nodes that are all friends start together, each with a direwolf at 9,600 bit/s and its default timing. One sends a text at once,
and then two others do, while the remaining links come up.

Right: each text is delivered within 270 s.
FAULT_CONTROL=1 has two nodes.
"""
import itertools

from handrig import Node, private_namespaces, until, verdict

private_namespaces()
from reports_rig import CONTROL, Air, need
from ways_rig import add, arrives

count = 2 if CONTROL else 8
air, nodes = Air(9600, radios=count), [Node(f"home-{i}") for i in range(count)]
for (me, device), (friend, _) in itertools.permutations(zip(nodes, air.devices), 2):
    add(me, friend, f"kiss:{device}?baud=115200&bit_s=9600")
for node in nodes:
    node.start()
need(until(30, lambda: all(node.status() for node in nodes)), "all run")
took = [arrives(nodes[i % count], nodes[(i + 3) % count], 270)[0] for i in range(3)]
need(air.late < air.ticks / 20, "the sound was on time")
verdict(None not in took, f"the texts took {took} s; radios sent together for {100 * air.both / max(1, air.busy):.0f}% of the busy time")
