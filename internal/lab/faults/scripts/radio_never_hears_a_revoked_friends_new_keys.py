"""N8, L2, promise 6, and docs/recovery.md: "The new node tells the friends that it dials", and "`--replace` can give it out again later".

A home's only link is by radio to a clinic, which has no other friend on that radio. The home is stolen, and its name is revoked. The clinic restarts
(FAULT_CASE=wait: five minutes pass instead). The home gets a new machine by the documented steps, and dials the clinic.

Right: they link, and a text is delivered within 90 s. FAULT_CONTROL=1 has neither the restart nor the wait.
"""
import os
import time

from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, authority, boot, need, new_keys
from ways_rig import Channel, add, arrives, link

home, clinic, harbor = Host("home"), Host("clinic"), Host("harbor")
channel = Channel(9600, 2)
at_home, at_clinic = (f"kiss:{modem.path}?baud=115200&bit_s=9600" for modem in channel.modems)
befriend(clinic, harbor)
add(home, clinic, at_home)
add(clinic, home, at_clinic)
boot(home, clinic, harbor)
home.ruin()
harbor.cli("announce", authority("revoke", "home"))
need(until(20, lambda: clinic.said("has revoked home")), "the clinic hears of it")
time.sleep(2)
if not CONTROL and os.environ.get("FAULT_CASE") == "wait":
    time.sleep(305)
elif not CONTROL:
    clinic.stop()
    boot(clinic)
new_keys(home)
add(home, clinic, at_home)
before = [modem.frames for modem in channel.modems]
home.start()
need(until(30, home.is_open), "the new node opens")
took, state = arrives(home, harbor, 90)
frames = [modem.frames - n for modem, n in zip(channel.modems, before)]
verdict(took is not None, f"{state} after {took or 90} s; the home sent {frames[0]} frames and the clinic {frames[1]}; the home says: {link(home, clinic).get('trouble')!r}")
