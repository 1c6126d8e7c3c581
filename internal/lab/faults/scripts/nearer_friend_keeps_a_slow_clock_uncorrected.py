#!/usr/bin/env python3
"""T7 ("friends that stayed on correct it"), T1, C1. The limit "Unmeasured time" needs that no such friend is reachable at the start.

A home has two friends. Harbor stays on, behind a round trip of 1.6 s. The street shares the home's power cut, and is back first.
The home has sent "the boat leaves in 30 s" with a deadline of 30 s, and is off for 50 s. At its start it goes on from the time
that it saved, as OpenWrt and fake-hwclock do, and a moment later is set right. No link is cut.

Right: the letter has failed, and is not sent.
FAULT_CASE=ahead: the clock is nearly 29 minutes ahead instead, and a letter of 30 minutes must still be pending after 90 s.
FAULT_CASE=age: the clock is a day ahead, and an unread letter must keep its age.
FAULT_CONTROL=1 sets the same clocks, but the street comes back after the home.
"""
import time

from clocks_rig import start_at
from couriers_rig import CASE, CONTROL, chain, deliver, need, off, offer, on, up
from guards_rig import set_time_of_day
from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
home, street, clinic = chain("home", "street", "clinic")
harbor = Node("harbor")
Wire(home, harbor, delay=0.8)
up(home, street, harbor, clinic)
deliver(home, clinic, b"hello")
began = time.monotonic()
if CASE == "age":
    deliver(clinic, home, b"come now")
else:
    off(clinic)
    id = offer(home, clinic, b"the boat leaves in 30 s", "30m" if CASE else "30s", "")
time.sleep(4)
home.kill()
street.kill()
cut = time.monotonic()
if not CASE:
    on(clinic)
time.sleep(47)
if not CONTROL:
    on(street)
time.sleep(3)
started = time.monotonic()
start_at(home, {"": cut - started, "ahead": 1720, "age": 86400}[CASE])
need(until(10, lambda: home.links().get("harbor")), "the friend that stayed on links")
linked = f"harbor linked {time.monotonic() - started:.1f} s after the start"
set_time_of_day(home, 0)
if CONTROL:
    on(street)
until(30, lambda: not CASE and len(clinic.inbox()) > 1)
passed = time.monotonic() - began
if CASE == "age":
    home.inbox()
    age = home.read[0]["age_s"]
    verdict(abs(age - passed) < 10, f"{linked}; a letter of {passed:.0f} s has age_s {age}")
if CASE == "ahead":
    verdict(home.state(id) == "pending", f"{linked}; {passed:.0f} s into its 30 minutes the letter is {home.state(id)}")
ages = [m["age_s"] for m in clinic.read[1:]]
verdict(not ages and home.state(id) != "pending", f"{linked}; {len(ages)} letters with a deadline of 30 s came by {passed:.0f} s, with the ages {ages}; state: {home.state(id)}")
