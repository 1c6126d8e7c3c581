"""docs/promises.md: couriers "get a message within 35 s of its destination falling silent". docs/couriers.md: only earlier mail can hold it up.

A letter with couriers waits for Ana's room. Her shelter is switched off, and the sender then writes an ordinary letter to the shelter's owner.

Right: a courier has Ana's letter within 45 s.
FAULT_CONTROL=1 leaves the later letter out.
"""
from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CONTROL, carriers, chain, need, off, outbox_line, up
from people_rig import deliver, offer

home, harbor, shelter = chain("home", "harbor", "shelter")
up(home, harbor, shelter)
shelter.cli("person", "add", "ana")
deliver(home, "ana@shelter", [bytes([i]) * 64000 for i in range(64)])
id = offer(home, "ana@shelter", b"we are safe", "couriers=true")
need(until(20, lambda: "room" in outbox_line(home, id)), "the letter waits for room")
off(shelter)
if not CONTROL:
    offer(home, "shelter", b"a later letter")
took = until(45, lambda: carriers(home, id))
verdict(took is not None, f"a courier had it after {took} s; `outbox` says {outbox_line(home, id)[len(id):].strip()!r}")
