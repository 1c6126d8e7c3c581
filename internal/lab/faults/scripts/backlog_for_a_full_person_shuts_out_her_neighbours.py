"""B6, PE9 and docs/people.md, A full inbox: while mail waits for a person's room, the sender's "mail for her neighbours passes".

Ana's inbox is full. While her shelter is off, a small office (GOMEMLIMIT=26MiB) takes texts for her until it refuses one. The shelter
comes back, and the office offers a text to Bob, whose inbox is empty, again and again. With FAULT_CASE=photos, the office has no limit
on memory, and she is sent photos.

Right: Bob has it within 50 s. With FAULT_CONTROL=1, Ana's inbox is empty at first.
"""
import time

from couriers_rig import CASE, CONTROL, need, off, on, up
from handrig import VOLTMESH, Node, befriend, private_namespaces, until, verdict
from people_rig import api, inbox, pair

private_namespaces()
office, shelter = pair()
friend = Node("friend")
befriend(office, friend)
if CASE != "photos":
    office.program = ["env", "GOMEMLIMIT=26MiB", VOLTMESH]
up(office, shelter, friend)
for name in ("ana", "bob"):
    need(api(shelter, "POST", f"/v1/people/{name}")[0] == 200, "a person is added")
if not CONTROL:
    need(until(60, lambda: any(api(shelter, "POST", "/v1/send/ana@shelter", bytes(60000))[0] == 429 for _ in range(20))), "her inbox fills")
off(shelter)
body, taken = bytes(60000 if CASE == "photos" else 20), 0
while api(office, "POST", "/v1/send/ana@shelter?deadline=24h", body)[0] == 202:
    taken += 1
on(shelter)
answers = []


def bob_has_it() -> bool:
    time.sleep(1)
    answers.append(api(office, "POST", "/v1/send/bob@shelter", body, key="bob"))
    return bool(inbox(shelter, "person=bob")[0])


took = until(50, bob_has_it)
verdict(took is not None, f"after {taken} letters for Ana, Bob's took {took} s; its last offer got {answers[-1]}")
