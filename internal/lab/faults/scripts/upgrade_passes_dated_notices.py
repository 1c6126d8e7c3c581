"""N5, N8: notices cross a town that is half upgraded, and a revoked name can be given out again there.

A harbor and a school run this release, and the relay between them runs 9ca07a8 (FAULT_OLD5). The clinic is revoked at the harbor. Its new machine runs
9ca07a8 too, and is a friend of the school. Then that one is revoked, at the relay.

Right: each step reaches the far end.
"""
from handrig import VOLTMESH, befriend, private_namespaces, until, verdict

private_namespaces()
from operator_rig import Host, authority, boot, deliver, need, new_keys, release

old = release("FAULT_OLD5")
harbor, relay, school, clinic = Host("harbor", VOLTMESH), Host("relay", old), Host("school", VOLTMESH), Host("clinic", old)
for pair in ((harbor, relay), (relay, school), (school, clinic)):
    befriend(*pair)
boot(harbor, relay, school, clinic)
harbor.cli("announce", authority("revoke", "clinic"))
need(until(30, lambda: not school.links().get("clinic")), "the school hears of the revocation")
clinic.ruin()
new_keys(clinic)
clinic.add(school)
boot(clinic)
deliver(harbor, clinic, [b"to the new keys"])
deliver(clinic, harbor, [b"from the new keys"])
relay.cli("announce", authority("revoke", "clinic"))
verdict(until(30, lambda: not school.links().get("clinic")) is not None, f"the school's links are {school.links()}")
