"""docs/people.md: mail for a person whom the node does not have goes to nobody, and its sender is told.

Ana's inbox at a shelter is full, and four letters wait for her at a clinic, whose outbox is otherwise empty. She and then her neighbour Bob write to a
name that the clinic does not have. Both nodes restart.

Right: both are told at once, and still after the restart. The clinic's owner gets nothing.
FAULT_CONTROL=1 leaves out the restart.
"""
from handrig import befriend, private_namespaces, until, verdict
from operator_rig import CONTROL, Host, boot, need, settle
from people_rig import api, deliver, inbox, offer

private_namespaces()
nodes = clinic, shelter = Host("clinic"), Host("shelter")
befriend(clinic, shelter)
boot(*nodes)
for person in ("ana", "bob"):
    shelter.cli("person", "add", person)
while api(shelter, "POST", "/v1/send/ana@shelter", bytes(65000))[0] == 202:
    pass
deliver(clinic, "bob@shelter", [b"first"])
for n in range(4):
    offer(clinic, "ana@shelter", b"letter %d" % n)
need(until(20, lambda: [m["waiting_for"] for m in clinic.call("/v1/outbox")[1]["messages"]] == ["room"] * 4), "they do not wait for room")
ids = {person: offer(shelter, "nurse@clinic", b"help", f"deadline=1h&person={person}") for person in ("ana", "bob")}


def told() -> bool:
    outcomes = [api(shelter, "GET", f"/v1/sent/{id}?person={person}")[1] for person, id in ids.items()]
    return all(o.get("reason") == "expired" and o.get("no_such_person") for o in outcomes)


before = until(32, told)
if not CONTROL:
    clinic.install()
    shelter.install()
settle(*nodes)
after = until(32, told)
verdict(None not in (before, after) and not inbox(clinic)[0], f"they were told after {before} s, and again after {after} s; the owner has {inbox(clinic)[0]}")
