"""B6 and T4: once a path has been up for 30 s, mail flows.

Two friends have a fibre, and a spare address by satellite that is up all along, with a round trip of 2.4 s. The fibre is cut, and one letter of 1,500 bytes is sent.

Right: it is in the inbox within 30 s. With FAULT_CONTROL=1 the fibre is cut from the start, and the satellite returns from an outage of 15 s instead.
"""
import os
import time

from handrig import Wire, private_namespaces, until, verdict
from operator_rig import CONTROL, Host, boot, deliver, need

private_namespaces()
home, clinic = Host("home"), Host("clinic")
fibre = Wire(home, clinic, delay=0.05, cut=CONTROL)
spare = Wire(home, clinic, delay=float(os.environ.get("FAULT_DELAY", "1.2")), kbit_s=200, mtu=int(os.environ.get("FAULT_MTU", "576")))
for side, (node, friend) in enumerate(((home, clinic), (clinic, home))):
    addresses = [f"--address=127.0.0.1:{wire.sockets[side].getsockname()[1]}" for wire in (fibre, spare)]
    node.cli("friend", "add", friend.cli("friend", "card", *addresses))
boot(home, clinic)
deliver(home, clinic, [os.urandom(1500)] * 3)
time.sleep(5)
if CONTROL:
    spare.set(cut=True)
    time.sleep(15)
    spare.set(cut=False)
fibre.set(cut=True)
cut_at, letter = time.monotonic(), os.urandom(1500)
need(home.send(clinic, letter), "the offer is accepted")
came = until(70, lambda: letter in clinic.inbox()) is not None
took = time.monotonic() - cut_at
verdict(took <= 30, f"the letter came: {came}, after {took:.1f} s")
