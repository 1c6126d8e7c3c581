"""B6, T4: once a path has been up for 30 s, mail flows. LK2: "A link that fails moves within seconds to another address that works."

A home behind a NAT dials its clinic over a fibre, and both have a spare radio of 9,600 bit/s (FAULT_BIT_S). The fibre is cut, and the link moves to the radio.
The fibre is mended, and the spare radio is switched off, 2 s after its last idle ping. The clinic then writes to the home.

Right: the letter is delivered within 30 s of the repair.
FAULT_CONTROL=1 switches the radio off 100 s before the repair. FAULT_CASE=on leaves it on.
"""
import os
import time

from handrig import Node, private_namespaces, until, verdict

private_namespaces()
from paths_rig import Road
from ways_rig import CONTROL, Channel, add, arrives, boot, link, need

bit_s = int(os.environ.get("FAULT_BIT_S", 9600))
home, clinic, air = Node("home"), Node("clinic"), Channel(bit_s, 2)
radios = [f"kiss:{m.path}?baud=115200&bit_s={bit_s}" for m in air.modems]
fibre = Road(home, clinic, delay=0.005)
add(home, clinic, fibre.addresses[0], radios[0])
add(clinic, home, radios[1])
boot(clinic, home)
need(arrives(clinic, home, 20)[0] and link(home, clinic)["address"] == fibre.addresses[0], "mail crosses the fibre")
fibre.set(cut=True)
need(arrives(clinic, home, 120)[0], "mail crosses the radio")
time.sleep(int(os.environ.get("FAULT_STAY", 50)))
frames = air.modems[0].frames
need(until(100, lambda: air.modems[0].frames > frames), "an idle ping")
time.sleep(2)
air.modems[0].on = os.environ.get("FAULT_CASE") == "on"
time.sleep(100 if CONTROL else 0)
fibre.set(cut=False)
took, state = arrives(clinic, home, 200)
verdict(took is not None and took <= 30, f"{state} after {took} s; {link(home, clinic)['address']}")
