"""D5, D6, U3: a message is `unknown` only after it has left, or if its sender lost the record. docs/people.md: it "waits at its sender until its deadline".

Ana's inbox is full, and four letters wait for her at a clinic. Mail for her neighbour passes them. The clinic is restored from a fresh backup,
and its only friend has stayed on and has everything. Ana then reads her mail.

Right: she gets the four letters.
FAULT_CASE=stuck has no mail pass them.
FAULT_CONTROL=1 gives her room, and has them wait through the restore because the shelter is off.
"""
import os

from handrig import befriend, private_namespaces, until, verdict
from operator_rig import CONTROL, Host, boot, need, settle
from people_rig import ack, api, deliver, inbox, offer

private_namespaces()
nodes = clinic, hub, shelter = [Host(name) for name in ("clinic", "hub", "shelter")]
befriend(clinic, hub)
befriend(hub, shelter)
boot(*nodes)
for person in ("ana", "bob"):
    shelter.cli("person", "add", person)
while not CONTROL and api(shelter, "POST", "/v1/send/ana@shelter", bytes(65000))[0] == 202:
    pass
deliver(clinic, "bob@shelter", [b"first"])
if CONTROL:
    shelter.stop()
ids = [offer(clinic, "ana@shelter", b"letter %d" % n, "deadline=24h") for n in range(4)]
if not CONTROL:
    need(until(20, lambda: [m["waiting_for"] for m in clinic.call("/v1/outbox")[1]["messages"]] == ["room"] * 4), "they do not wait for room")
    for text in () if os.environ.get("FAULT_CASE") == "stuck" else (b"second", b"third"):
        deliver(clinic, "bob@shelter", [text])
need(until(20, lambda: clinic.status()["mail"]["covered"]), "the friend lacks something")
backup = clinic.backup()
clinic.ruin()
clinic.cli("restore", backup)
clinic.start()
need(until(40, clinic.is_open), "the clinic did not open")
if CONTROL:
    shelter.start()
settle(*nodes)
ack(shelter, inbox(shelter, "person=ana")[1], "person=ana")
until(35, lambda: all(clinic.state(i) != "pending" for i in ids))
states = [clinic.state(i) for i in ids]
verdict(states == ["delivered"] * 4, f"the letters, which never left, are {states}")
