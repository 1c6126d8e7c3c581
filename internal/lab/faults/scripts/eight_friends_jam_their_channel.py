"""Friends on one radio channel take turns, so their mail moves and the channel does not jam.

Eight nodes that are all friends start together, each with a direwolf at 9,600 bit/s and its default timing. One sends a text at once,
and then each sends one to another.

Right: the first text is delivered within 120 s of the start, and all the others within 600 s more.
FAULT_CONTROL=1 has two nodes.
"""
import itertools
from concurrent.futures import ThreadPoolExecutor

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
first, _ = arrives(nodes[0], nodes[count // 2], 120)
with ThreadPoolExecutor(count) as pool:
    others = [took for took, _ in pool.map(lambda i: arrives(nodes[i], nodes[(i + 3) % count], 600), range(count))]
need(air.late < air.ticks / 20, "the sound was on time")
verdict(first is not None and None not in others, f"the first text took {first} s, and the others {others}; radios sent together for {100 * air.both / max(1, air.busy):.0f}% of the busy time")
