"""LK1 and L12: the friend's address decides the kind of link, `friend add CARD --address` changes it, and that needs no restart.

Two friends are linked by radio. The home's owner must take its radio off the air, and gives the friend a UDP address instead, which does not work yet.

Right: from 30 s after that, the home gives its radio no frame. FAULT_CONTROL=1 restarts the home after the change.
"""
import time

from handrig import private_namespaces, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, need
from ways_rig import Channel, add, arrives, link

home, clinic, channel = Host("home"), Host("clinic"), Channel(9600, 2)
for me, friend, modem in zip((home, clinic), (clinic, home), channel.modems):
    add(me, friend, f"kiss:{modem.path}?baud=115200&bit_s=9600")
boot(home, clinic)
add(home, clinic, "127.0.0.1:9")
need("kiss:" not in (home.dir / "voltmesh.toml").read_text(), "the settings have no radio")
if CONTROL:
    home.install()
time.sleep(30)
before = channel.modems[0].frames
arrives(home, clinic, 15, b"x" * 3000)
frames = channel.modems[0].frames - before
verdict(not frames, f"the home sent {frames} frames; its link is at {link(home, clinic).get('address')}")
