"""T3; docs/mail.md, Limits: shelved messages "settle once their name is back". known-issues.md excuses only alerts, couriers, lost history and lack of room at the destination.

A small router writes to a clinic that is off, and the letters fail. The clinic returns, but one of its friends is still off, so they stay `unconfirmed`. Two later letters
are delivered. Failed mail to other names then crowds its outbox. The clinic's friend returns. No node loses anything, and the clinic has room.

Right: they become `expired` within 30 s. FAULT_CONTROL=1 leaves out the two later letters.
"""
import json
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from plain_rig import CONTROL, budget, mail, need, up, within

office, mast, clinic, home = (Node(name) for name in ("office", "mast", "clinic", "home"))
befriend(office, mast)
befriend(mast, clinic)
befriend(clinic, home)
budget(office, 26)
up(office, mast, clinic, home)
home.kill()
clinic.kill()
time.sleep(12)
ids = [office.send(clinic, b"are you there?", "2s") for _ in range(20)]
time.sleep(3)
clinic.start()
time.sleep(15)
for _ in range(0 if CONTROL else 2):
    later = office.send(clinic, b"call us")
    within(40, lambda: office.state(later) == "delivered", "a later letter arrives")
    time.sleep(2)
for at in range(0, 1000, 100):
    office.call("/v1/batch?deadline=1s", json.dumps({"messages": [{"to": f"home-{i}", "body": "aGk="} for i in range(at, at + 100)]}).encode())
    within(20, lambda: mail(office)["pending"] == 0, "the deadlines pass")
need("home-0" not in [m["to"] for m in office.call("/v1/outbox")[1]["messages"]], "letters that failed after those are shelved")
up(home)
left = lambda: sum(office.state(id) != "failed expired" for id in ids)
until(60, lambda: not left())
verdict(not left(), f"{left()} of 20 shelved letters are not expired 60 s after all nodes are back")
