"""CO3 (docs/promises.md: each courier brings a message "within 30 s of a path being up"), T5 ("a backlog takes the time that its bytes need").

1. A clinic hangs on a satellite link of 10 Mbit/s, with a round trip of 0.6 s. It is off.
2. 80 homes each write it one short text, and name a shelter as their courier, as docs/couriers.md advises. They are switched off.
3. The clinic comes on.

Right: it has all 80 within 30 s of its link coming up. FAULT_CONTROL=1 leaves the homes on, so that they bring the same texts over the same link.
"""
import time

from handrig import Node, Wire, befriend, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CASE, CONTROL, carriers, need, off, offer, on, setting, up

clinic, shelter, *masts = [Node(name) for name in ("clinic", "shelter", "mast-1", "mast-2")]
homes = [Node(f"home-{i}") for i in range(int(CASE or 80))]
befriend(*masts)
setting(shelter, "carry_for", '"everyone"')
for mast in masts:
    befriend(shelter, mast)
    setting(mast, "carry_for", '"nobody"')
for i, home in enumerate(homes):
    befriend(home, masts[i % 2])
    setting(home, "named_couriers", '["shelter"]')
wire = Wire(clinic, masts[0], delay=0.3, kbit_s=10_000)
up(clinic, shelter, *masts, *homes)
off(clinic)
ids = [offer(home, clinic, b"we are safe") for home in homes]
need(until(90, lambda: all(carriers(home, id) for home, id in zip(homes, ids))), "the shelter takes the texts")
if not CONTROL:
    off(*homes)
time.sleep(30)
on(clinic)
need(until(30, lambda: any(clinic.links().values())), "the link comes up")
began, sent = time.monotonic(), wire.ways[1].sent_bytes
until(30, lambda: len(clinic.inbox()) == len(homes))
in_time = len(clinic.inbox())
until(200, lambda: len(clinic.inbox()) == len(homes))
verdict(in_time == len(homes), f"{in_time} of {len(homes)} texts came within 30 s, and {len(clinic.inbox())} after {time.monotonic() - began:.0f} s; "
        f"{(wire.ways[1].sent_bytes - sent) // 1000} kB had crossed")
