#!/usr/bin/env python3
"""T7, T1; docs/mail.md, Deadlines: "Friends that stayed on time a restart, whatever the node's own date says."
The limit "Unmeasured time" needs no such friend to be reachable at the next start.

A home holds a letter for a clinic that is off. Its friend stays on throughout. The home restarts at once while its link is down, and runs for 14 s.
It is then off for 30 s, and starts with its link up.
Its clock stood still for those 30 s. Right: the letter's age is within 10 s of the truth.
FAULT_CASE=ahead: its clock gained a minute at the first restart, and is two hours ahead at the second. Right: the letter (1 h) is still pending.
FAULT_CONTROL=1: the link is up in the short run too.
"""
import signal
import time

from handrig import Node, Wire, private_namespaces, verdict

private_namespaces()
from guards_rig import set_time_of_day
from plain_rig import CASE, CONTROL, covered, mail, up, within

home, mast = Node("home"), Node("mast")
wire = Wire(home, mast)
up(home, mast)
began = time.monotonic()
id = home.call("/v1/send/clinic?deadline=1h", b"need insulin")[1]["id"]
covered(home)


def restart(off_s: int, offset_s: int, cut: bool) -> None:
    home.process.terminate()
    home.process.wait()
    wire.set(cut=cut)
    time.sleep(off_s)
    home.start()
    home.process.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    set_time_of_day(home, offset_s)
    within(30, lambda: mail(home).get("caught_up"), "the home opens")


restart(0, 60 if CASE else 0, not CONTROL)
home.call("/v1/send/clinic?deadline=1h", b"and water")
time.sleep(4)
restart(30, 7200 if CASE else -30, False)
time.sleep(3)
age, true = home.call("/v1/outbox")[1]["messages"][0]["age_s"], time.monotonic() - began
verdict(abs(age - true) < (80 if CASE else 10), f"a letter of 1 h that is {true:.0f} s old is said to be {age:.0f} s old, and is '{home.state(id)}'")
