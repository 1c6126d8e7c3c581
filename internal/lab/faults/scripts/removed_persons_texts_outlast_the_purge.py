"""docs/people.md: after `person remove`, her messages leave the node's log. What she has sent "leaves it once it is delivered or has failed".
docs/store.md: "The node looks again after each start and each catch-up."

Ana sends photos to Bo at another node until his inbox is full, so that the last ones wait for room. She is removed, and those pass their deadline.
It is the node's first erasure, and there is no fault.

Right: no file of her node has her texts 20 s after the last has failed. FAULT_CONTROL=1 sends too few to fill his inbox.
FAULT_CASE=lost: she gets and reads 30 photos instead. She is removed, and the disk is lost just after. The control only kills the node.
"""
import os
import time

from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, need
from people_rig import api, deliver, read_on_the_page

SECRET: bytes = b"where she is hiding "


def holders() -> dict[str, int]:
    found: dict[str, int] = {}
    for path in shelter.dir.rglob("*"):
        try:
            if path.is_file() and (count := path.read_bytes().count(SECRET)):
                found[path.name] = count * len(SECRET)
        except FileNotFoundError:
            pass
    time.sleep(0.4)
    return found


shelter, home, clinic = Host("shelter"), Host("home"), Host("clinic")
befriend(shelter, home)
befriend(home, clinic)
boot(shelter, home, clinic)
ana: str = shelter.cli("person", "add", "ana").split()[0]
if os.environ.get("FAULT_CASE") == "lost":
    need(api(shelter, "PUT", "/v1/conversations", token=ana)[0] == 200, "Start")
    deliver(home, "ana@shelter", [SECRET * 3000] * 30)
    time.sleep(2)
    read_on_the_page(shelter, ana)
    need(api(shelter, "POST", "/v1/inbox/ack-read", b"", token=ana)[0] == 200, "her inbox is emptied")
    time.sleep(3)
    shelter.cli("person", "remove", "ana")
    shelter.kill() if CONTROL else shelter.lose_disk()
    boot(shelter)
else:
    clinic.cli("person", "add", "bo")
    for _ in range(20 if CONTROL else 90):
        api(shelter, "POST", "/v1/send/bo@clinic?deadline=12s", SECRET * 3000, token=ana)
        time.sleep(0.05)
    shelter.cli("person", "remove", "ana")
    need(until(40, lambda: not any(shelter.status()["mail"][k] for k in ("pending", "unconfirmed"))), "all her mail is settled")
if until(20, lambda: not holders()) is not None:
    verdict(True, "her texts have left the disk")
left = holders()
shelter.stop()
boot(shelter)
until(12, lambda: not holders())
verdict(False, f"bytes of her texts on the disk: {left}; after a restart: {holders()}")
