#!/usr/bin/env python3
"""T7, T10, B2; docs/promises.md, Unmeasured time: a clock that is set while its node is off counts only "until a friend that stayed on is reachable".

A home holds a letter (11 minutes) for a clinic that is off. Its friend stays on throughout. The home restarts while its link is down, with its clock 10 minutes ahead.
In that run it writes itself 3 MB and acknowledges them, so its log is trimmed. It restarts again, with its link up and no further jump. The clinic starts when the letter is 70 s old.
Right: the letter's age is within 15 s of the truth, and it is delivered.
FAULT_CONTROL=1 leaves out the 3 MB.
"""
import os
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from clocks_rig import start_at
from plain_rig import CONTROL, covered, need, up, within

home, mast, clinic = Node("home"), Node("mast"), Node("clinic")
wire, _ = Wire(home, mast), Wire(mast, clinic)
up(home, mast, clinic)
clinic.kill()
began = time.monotonic()
id = home.send(clinic, b"need insulin", "11m")
covered(home)


def restart(cut: bool) -> None:
    home.process.terminate()
    home.process.wait()
    wire.set(cut=cut)
    start_at(home, 600)


restart(True)
for _ in range(0 if CONTROL else 50):
    need(home.send(home, os.urandom(60000)), "a letter is accepted")
home.inbox()
home.ack()
time.sleep(8)
restart(False)
within(20, lambda: home.links()["mast"], "the link is up")
time.sleep(5)
age, true = home.call("/v1/outbox")[1]["messages"][0]["age_s"], time.monotonic() - began
time.sleep(max(0, 70 - true))
clinic.start()
until(30, lambda: home.state(id) in ("delivered", "failed expired"))
verdict(abs(age - true) < 15 and home.state(id) == "delivered",
        f"with its friend back, a letter that is {true:.0f} s old is said to be {age:.0f} s old; of 660 s, it is '{home.state(id)}' after {time.monotonic() - began:.0f}")
