"""B6, PE9 and docs/people.md, A full inbox: "Its mail for her neighbours passes", and if her node runs 9ca07a8, "her mail expires
once it has held up other mail for 10 seconds".

A shelter is still on 9ca07a8, and Ana's inbox there is full. An upgraded office sends her up to 70 short texts. Then it offers an urgent
text to Bob, whose inbox is empty, again and again. Nothing fails. With FAULT_CASE=upgrade, the shelter runs the new program and is off,
and it is the office that accepts her texts on 9ca07a8 and is then upgraded.

Right: Bob has it within 45 s. With FAULT_CONTROL=1, Ana is sent 60 texts.
"""
import os
import time

from couriers_rig import CASE, CONTROL, need, off, on, up
from handrig import VOLTMESH, private_namespaces, until, verdict
from people_rig import api, inbox, pair

private_namespaces()
office, shelter = pair()
(office if CASE == "upgrade" else shelter).program = [os.environ["FAULT_OLD5"] + "/voltmesh"]
up(office, shelter)
for name in ("ana", "bob"):
    need(api(shelter, "POST", f"/v1/people/{name}")[0] == 200, "a person is added")
need(until(60, lambda: any(api(shelter, "POST", "/v1/send/ana@shelter", bytes(60000))[0] == 429 for _ in range(20))), "her inbox fills")
if CASE == "upgrade":
    off(shelter)
taken = sum(api(office, "POST", "/v1/send/ana@shelter?deadline=24h", b"text %d" % i)[0] == 202 for i in range(60 if CONTROL else 70))
if CASE == "upgrade":
    off(office)
    office.program = [VOLTMESH]
    on(office, shelter)
time.sleep(12)
answers = []


def bob_has_it() -> bool:
    time.sleep(1)
    answers.append(api(office, "POST", "/v1/send/bob@shelter?urgent=true", b"your insulin is here", key="insulin"))
    return bool(inbox(shelter, "person=bob")[0])


took = until(45, bob_has_it)
verdict(took is not None, f"after {taken} texts for Ana, Bob's took {took} s; its last offer got {answers[-1]}")
