"""MEM4, O5; docs/install.md: "No single name can take all of that room".

Twelve people at one shelter have full inboxes. A small router (GOMEMLIMIT=26MiB) offers each a batch of short letters, as far as it takes them.
It then offers one short letter to a clinic that is on, idle and has room.

Right: that is accepted. FAULT_CONTROL=1 has the shelter off instead, with the same offers.
"""
import json
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from people_rig import api
from plain_rig import CONTROL, budget, mail, up

office, shelter, clinic = Node("office"), Node("shelter"), Node("clinic")
befriend(office, shelter)
befriend(office, clinic)
budget(office, 26)
up(office, shelter, clinic)
people = [f"guest-{i}" for i in range(12)]
for p in people:
    shelter.cli("person", "add", p)
    while "is full" not in str(api(shelter, "POST", f"/v1/send/{p}@shelter", bytes(65000))):
        pass
if CONTROL:
    shelter.kill()
taken = []
for p in people:
    results = office.call("/v1/batch?deadline=24h", json.dumps({"messages": [{"to": f"{p}@shelter", "body": "aGk="}] * 250}).encode())[1].get("results", [])
    taken.append(sum(bool(r.get("id")) for r in results))
    time.sleep(2)
answers = []
took = until(40, lambda: answers.append(office.call("/v1/send/clinic", b"we need insulin")) or answers[-1][0] == 202)
verdict(took is not None, f"taken for the guests: {taken}, pending {mail(office)['pending']}; the letter to the clinic gets {answers[-1]} at the last of {len(answers)} tries")
