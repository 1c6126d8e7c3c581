"""P8: erased conversations stay erased.

A clinic on 9ca07a8 has once caught up. Ann reads a letter, and a restart hides it, as that release changes to her other file.
She reads a second letter there, and removes the conversation. She reads a third, and the town is upgraded.

Right: she sees only the third. FAULT_CONTROL=1 leaves the catch-up out.
"""
import json
import time

from handrig import private_namespaces, sh

private_namespaces()
from couriers_rig import CONTROL, chain, off, up, wipe
from people_rig import api, body_of, deliver
from restores_rig import OLD, covered, need, on, until, upgrade, verdict


def entries() -> list[dict]:
    return [e for e in api(clinic, "GET", "/v1/conversations?person=ann")[1].get("entries", []) if e["kind"] == "received"]


def reads(text: bytes) -> None:
    need(until(20, lambda: api(clinic, "PUT", "/v1/conversations?person=ann")[0] == 200), "Start")
    ids = deliver(harbor, "ann@clinic", [text])
    need(until(20, lambda: list(map(body_of, entries())) == [text]), "her page shows only that letter")
    need(api(clinic, "POST", "/v1/conversations/harbor/read?person=ann", json.dumps({"ids": ids}).encode())[0] == 200, "it is read")
    need(api(clinic, "POST", "/v1/inbox/ack-read?person=ann", b"")[0] == 200, "her inbox is emptied")


clinic, harbor = chain("clinic", "harbor")
clinic.program = harbor.program = [OLD]
up(clinic, harbor)
if not CONTROL:
    wipe(clinic)
    on(clinic)
sh(OLD, "person", "add", "ann", "--dir", clinic.dir)
reads(b"hidden")
covered(clinic)
off(clinic)
(clinic.dir / "data.unmounted").touch()  # as mail with no copy would leave it
on(clinic)
reads(b"second")
need(api(clinic, "DELETE", "/v1/conversations/harbor?person=ann")[0] == 200, "the removal")
reads(b"third")
upgrade(harbor)
upgrade(clinic)
need(until(30, entries), "her page opens")
time.sleep(3)
texts = list(map(body_of, entries()))
verdict(texts == [b"third"], f"she sees {texts}")
