"""D11: the outbox lists messages oldest first.

Ana's inbox is full, and a letter with couriers waits for her. A later one waits for a name that is off. Her shelter is then switched off.

Right: her letter is still listed first.
FAULT_CONTROL=1 gives her room, and switches the shelter off before the letter is written.
"""
from handrig import befriend, private_namespaces, until, verdict
from operator_rig import CONTROL, Host, boot, need
from people_rig import api, deliver, offer

private_namespaces()
nodes = clinic, hub, shelter = [Host(name) for name in ("clinic", "hub", "shelter")]
befriend(clinic, hub)
befriend(hub, shelter)
boot(*nodes)
shelter.cli("person", "add", "ana")
while not CONTROL and api(shelter, "POST", "/v1/send/ana@shelter", bytes(65000))[0] == 202:
    pass
deliver(clinic, "shelter", [b"first"])


def listed(field: str) -> list[str]:
    return [m[field] for m in clinic.call("/v1/outbox")[1]["messages"]]


if CONTROL:
    shelter.stop()
ids = [offer(clinic, "ana@shelter", b"older", "deadline=1h&couriers=true")]
need(until(20, lambda: CONTROL or listed("waiting_for") == ["room"]), "it does not wait for room")
ids.append(offer(clinic, "absent", b"newer"))
shelter.stop()
until(40, lambda: listed("id") != ids)
verdict(listed("id") == ids, f"the outbox lists {listed('to')}, aged {listed('age_s')}")
