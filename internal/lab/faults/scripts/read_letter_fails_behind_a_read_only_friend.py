#!/usr/bin/env python3
"""A letter that arrives and is read in good time is called `failed`, because its sender's friend has a read-only disk.

Home writes while the clinic is off. Its only friend, hub, restarts with its disk read-only, and goes on relaying. The clinic comes on and reads
the letter. No disk is lost.
Promises: D1, T2 (`delivered` within 30 s of the ends being connected), K11. Right: it is `delivered`. FAULT_CONTROL=1 leaves hub's disk writable.
"""
from couriers_rig import CONTROL, chain, deliver, need, off, offer, on, up
from disks_rig import tmpfs
from handrig import private_namespaces, until, verdict
from plain_rig import covered, remount

private_namespaces()
home, hub, clinic, neighbour = chain("home", "hub", "clinic", "neighbour")
tmpfs(hub, 40)
up(home, hub, clinic, neighbour)
deliver(home, clinic, b"hello")
off(clinic)
id = offer(home, clinic, b"need insulin", deadline="45s", more="")
covered(home)
off(hub)
if not CONTROL:
    remount(hub, "ro")
hub.start()
on(clinic)
need(until(40, lambda: b"need insulin" in clinic.inbox()), "the clinic reads it")
need(clinic.ack() == 200, "and acknowledges it")
offer(home, clinic, b"a later letter", more="")
need(until(30, lambda: b"a later letter" in clinic.inbox()), "a later letter arrives")
took = until(80, lambda: home.state(id) == "delivered")
verdict(took is not None, f"the letter was read, and so was a later one; its sender says: {home.state(id)}")
