#!/usr/bin/env python3
"""A failed letter stays `unconfirmed` because a friend that never had it is off.

The clinic is off. A neighbour takes home's first letter, and is switched off. A second letter, with a short deadline, goes only
to harbor, and runs out. The clinic comes on and gets the first. Home, the clinic, its only friend and the second letter's only
courier are now all connected.
Promise: T3, and docs/promises.md today: "`expired` if the destination's friends and the message's couriers are all reachable too".
Right: the second letter is `expired` within 30 s (60 are given). FAULT_CONTROL=1: the neighbour is off before the first letter.
"""
from couriers_rig import CASE, CONTROL, carried, carriers, chain, deliver, need, off, offer, on, up
from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
neighbour, home, harbor = chain("neighbour", "home", "harbor")
clinic = Node("clinic")
befriend(home, clinic)
up(neighbour, home, harbor, clinic)
deliver(home, clinic, b"hello")
off(clinic)
if CONTROL:
    off(neighbour)
first = offer(home, clinic, b"first")
carried(home, first, harbor)
if not CONTROL:
    carried(home, first, neighbour)
    off(neighbour)
second = offer(home, clinic, b"second", deadline="15s")
carried(home, second, harbor)
had = carriers(home, second)
need(had == ["harbor"], f"only harbor has the second letter: {had}")
need(until(30, lambda: home.state(second) == "failed unconfirmed"), "it runs out")
until(4, lambda: False)
if CASE != "on":
    off(harbor)
on(clinic)
need(until(60, lambda: home.state(first) == "delivered"), "the first letter is delivered")
if CASE != "on":
    on(harbor)
took = until(60, lambda: home.state(second) == "failed expired")
verdict(took is not None, f"second letter, only ever at {had}: {home.state(second)} (after {took} s), couriers now {carriers(home, second)}; outbox: {home.cli('outbox')!r}")
