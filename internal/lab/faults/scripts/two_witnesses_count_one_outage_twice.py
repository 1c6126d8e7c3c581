#!/usr/bin/env python3
"""T7, T10, B2: friends that stayed on time a restart, and a letter fails only after its deadline.

A home is a board with no battery, so it has no date. It holds a letter (deadline 110 s) for a clinic that is off, and an unread one. Its friend near stays on throughout.
A storm restarts the home and its other friend, far (a round trip of 0.6 s), and cuts the link to near. The home is then off for 45 s, and starts with near's link up. Far's comes up 3 s later.
Right: the age is within 15 s of the truth, and the letter is delivered when the clinic starts.
FAULT_CASE=ignored: far stays on in the storm, and restarts while the home is off, so only near can time that. Both links are up at the start.
FAULT_CONTROL=1: the link to near is not cut.
"""
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from clocks_rig import no_date, start_at
from plain_rig import CASE, CONTROL, covered, within

home, near, far, clinic = (Node(n) for n in ("home", "near", "far", "clinic"))
wire, dish, _ = Wire(home, near), Wire(home, far, delay=0.3), Wire(near, clinic)
near.start(), far.start(), clinic.start()
start_at(home, no_date())
within(60, home.ready, "the home settles")
clinic.kill()
began = time.monotonic()
id = home.send(clinic, b"need insulin", "110s")
near.send(home, b"unread")
within(20, home.inbox, "the letter arrives")
covered(home)


def restart(off_s: int, cut: bool, far_too: bool) -> None:
    home.process.terminate()
    home.process.wait()
    wire.set(cut=cut)
    if far_too:
        far.kill()
        far.start()
    time.sleep(off_s)
    start_at(home, no_date())


restart(0, not CONTROL, CASE != "ignored")
within(30, lambda: home.links()["far"], "far's link is up")
time.sleep(5)
dish.set(cut=CASE != "ignored")
restart(45, False, CASE == "ignored")
time.sleep(3)
dish.set(cut=False)
time.sleep(8)
age, true, state = home.call("/v1/inbox")[1]["messages"][0]["age_s"], time.monotonic() - began, home.state(id)
clinic.start()
until(20, lambda: home.state(id) in ("delivered", "failed expired"))
verdict(abs(age - true) < 15 and home.state(id) == "delivered",
        f"mail that is {true:.0f} s old is said to be {age:.0f} s old; the letter of 110 s is '{state}' then, and '{home.state(id)}' after {time.monotonic() - began:.0f} s with the clinic on")
