"""T3: a message that did not arrive becomes `expired` within 30 s of the destination and all its friends being reachable. A2: two friends keep copies.

home, clinic and far each have a fast wire to the hub. Home and clinic are also friends, by a radio of 9,600 bit/s with airtime=1 (FAULT_AIRTIME). The hub sends each of them
15 kB for each percent, whose copies use up the airtime. Far is cut off for 10 s, so that its letter to home passes its deadline. Texts between home and clinic take under a second, by the hub.

Right: that letter is `expired` within 30 s of the repair, and far's next letter is delivered in that time too.
FAULT_CONTROL=1 has no limit on airtime.
"""
import os
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from ways_rig import CONTROL, Channel, add, arrives, boot, link, need

airtime, limit = int(os.environ.get("FAULT_AIRTIME", 1)), int(os.environ.get("FAULT_LIMIT", 120))
home, clinic, hub, far = nodes = [Node(name) for name in ("home", "clinic", "hub", "far")]
radios = [f"kiss:{m.path}?baud=115200&bit_s=9600&airtime={100 if CONTROL else airtime}" for m in Channel(9600, 2).modems]
add(home, clinic, radios[0])
add(clinic, home, radios[1])
_, _, wire = (Wire(node, hub) for node in (home, clinic, far))
boot(*nodes)
need(all(arrives(hub, to, 60, os.urandom(15000))[0] for to in (home, clinic) * airtime), "the long letters arrive")
time.sleep(40 + 10 * airtime)
need(arrives(far, home, 30)[0], "far reaches home")
wire.set(cut=True)
id = far.send(home, b"too late", "6s")
time.sleep(10)
wire.set(cut=False)
later = arrives(far, home, 30)
took = until(limit, lambda: far.state(id) == "failed expired")
verdict(bool(later[0]) and took is not None and took <= 30, f"{far.state(id)} after {limit if took is None else took} s; far's next letter: {later}; home to clinic: {arrives(home, clinic, 30)}; "
        f"copies of home's offer: {home.call('/v1/send/far', b'x')[1].get('copies')}; covered: {home.status()['mail']['covered']}; {link(home, clinic)}; {home.status()['warnings']}")
