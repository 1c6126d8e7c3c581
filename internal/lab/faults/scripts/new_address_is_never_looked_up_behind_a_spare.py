"""LK2: "a working link moves if another is clearly quicker", and a radio comes last. W3: links work by host name.

A home behind a NAT knows its clinic by a host name, and both have a spare radio of 2,400 bit/s. The clinic's provider gives it a new address,
and the host name follows 30 s later.

Right: 2 minutes after that, the link is on the fibre again, and a letter of 20,000 bytes takes under 30 s.
FAULT_CONTROL=1 has the radio switched off all along.
"""
import os
import time

from handrig import Node, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from paths_rig import Road, carried
from ways_rig import CONTROL, Channel, add, arrives, boot, link, need

hosts = tmp() / "hosts"
hosts.write_text("127.0.0.2 clinic.test\n")
sh("mount", "--bind", hosts, "/etc/hosts")
home, clinic, air = Node("home"), Node("clinic"), Channel(2400, 2)
radios = [f"kiss:{m.path}?baud=115200&bit_s=2400" for m in air.modems]
old = Road(home, clinic, "127.0.0.2")
new = Road(home, clinic, "127.0.0.3", old.ports)
add(home, clinic, f"clinic.test:{old.ports[0]}", radios[0])
add(clinic, home, radios[1])
air.modems[0].on = False
boot(clinic, home)
air.modems[0].on = not CONTROL
need(arrives(home, clinic, 20)[0], "mail crosses the fibre")
old.set(cut=True)
time.sleep(30)
hosts.write_text("127.0.0.3 clinic.test\n")
moved = until(120, lambda: link(home, clinic)["address"] == new.addresses[0])
took, state = arrives(home, clinic, 100, os.urandom(20000))
verdict(moved is not None and (took or 100) < 30, f"moved after {moved} s; {state} after {took} s; the new address got {carried(new)} bytes; {link(home, clinic)['address']}")
