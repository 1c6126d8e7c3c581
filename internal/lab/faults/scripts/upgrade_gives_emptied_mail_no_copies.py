"""docs/page.md: after a lost disk, friends' copies bring back "the newest 8 MiB of what the page emptied from the inbox" (KL4).

On 9ca07a8, a clinic reads five letters on its page and empties the inbox. The town is upgraded, and the clinic is covered. Then it loses its disk.

Right: the conversations have the five letters. FAULT_CONTROL=1 runs the new program from the start.
"""
from handrig import private_namespaces

private_namespaces()
import json
import time
from couriers_rig import CONTROL, chain, deliver, up, wipe
from restores_rig import OLD, api, book, covered, inbox, need, on, until, upgrade, verdict

clinic, harbor = chain("clinic", "harbor")
if not CONTROL:
    clinic.program = harbor.program = [OLD]
up(clinic, harbor)
need(api(clinic, "PUT", "/v1/conversations", b"")[0] == 200, "Start")
for n in range(5):
    deliver(harbor, clinic, b"patient %d" % n)
ids = [m["id"] for m in inbox(clinic)[0]]


def shown():
    return len({e.get("id") for e in book(clinic)[0]} & set(ids))


need(until(20, lambda: shown() == 5), "the page shows them")
need(clinic.call("/v1/conversations/harbor/read", json.dumps({"ids": ids}).encode())[0] == 200, "they are read")
need(clinic.call("/v1/inbox/ack-read", b"")[0] == 200 and not inbox(clinic)[0], "the inbox is emptied")
upgrade(harbor)
upgrade(clinic)
time.sleep(20)
need(shown() == 5, "the upgrade keeps them")
covered(clinic)
wipe(clinic)
on(clinic)
api(clinic, "PUT", "/v1/conversations", b"")
until(30, lambda: shown() == 5)
verdict(shown() == 5, f"{shown()} of 5 letters are left")
