"""Promise 6: once a path has been up for 30 s, mail flows.

Two friends share a channel of 9,600 bit/s. One leaves `bit_s` out, so it takes the radio to be as fast as its serial line.

Right: a text in each direction is delivered within 30 s. FAULT_CONTROL=1 gives both the rate.
"""
from handrig import Node, private_namespaces, until, verdict

private_namespaces()
from ways_rig import CONTROL, Channel, add, arrives, need

home, clinic = Node("home"), Node("clinic")
modems = Channel(9600, 2).modems
add(home, clinic, f"kiss:{modems[0].path}?baud=115200&bit_s=9600")
add(clinic, home, f"kiss:{modems[1].path}?baud=115200" + ("&bit_s=9600" if CONTROL else ""))
home.start()
clinic.start()
need(until(30, lambda: home.links().get("clinic")) is not None, "the link comes up")
ends = [arrives(home, clinic, 30), arrives(clinic, home, 30)]
verdict(all(took for took, _ in ends), f"the texts' seconds and states are {ends}")
