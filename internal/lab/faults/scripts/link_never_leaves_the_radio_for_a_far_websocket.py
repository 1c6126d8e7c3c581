"""LK2: "a working link moves if another is clearly quicker. The node prefers UDP to WebSocket, and uses a radio last."

A home reaches its clinic by WebSocket over a satellite (a round trip of 0.65 s, FAULT_RTT; no loss), and by a spare radio of 2,400 bit/s.
The satellite is cut, the link moves to the radio, and the satellite comes back.

Right: within 3 minutes the link is back on the WebSocket, and a letter of 20,000 bytes takes under 30 s, as it did before.
FAULT_CONTROL=1 has a round trip of 0.3 s. FAULT_CASE=udp has UDP over the same satellite.
"""
import os
import time

from handrig import Node, private_namespaces, until, verdict

private_namespaces()
from paths_rig import Road
from pipe_rig import Pipe
from ways_rig import CONTROL, Channel, add, arrives, boot, link, need

delay, udp = (0.3 if CONTROL else float(os.environ.get("FAULT_RTT", 0.65))) / 2, os.environ.get("FAULT_CASE") == "udp"
home, clinic, air = Node("home"), Node("clinic"), Channel(2400, 2)
radios = [f"kiss:{m.path}?baud=115200&bit_s=2400" for m in air.modems]
dish = Road(home, clinic, delay=delay) if udp else Pipe(clinic, delay)
cut = (lambda to: dish.set(cut=to)) if udp else (lambda to: setattr(dish, "cut", to))
add(home, clinic, dish.addresses[0] if udp else dish.address, radios[0])
add(clinic, home, radios[1])
on_radio = lambda: link(home, clinic)["address"].startswith("kiss:")
air.modems[0].on = False
boot(clinic, home)
air.modems[0].on = True
need(before := arrives(home, clinic, 30, os.urandom(20000))[0], "mail crosses the satellite")
cut(True)
need(until(60, on_radio) is not None and arrives(home, clinic, 60)[0], "the link moves to the radio")
time.sleep(40)
cut(False)
moved = until(180, lambda: not on_radio())
after = arrives(home, clinic, 150, os.urandom(20000))
verdict(moved is not None and (after[0] or 150) < 30, f"back after {moved} s; the letter: {after}, against {before} s; {getattr(dish, 'connections', 0)} connections; {link(home, clinic)}")
