#!/usr/bin/env python3
"""T3; docs/mail.md, Limits: shelved messages "settle once their name is back", but for alerts, couriers and "one that may have left".

A small router writes to a clinic that is off, and is restarted in good order. Failed mail to other names then has the letter shelved.
It writes to the clinic again, and the clinic returns.

Right: the first letter becomes `expired` within 30 s. FAULT_CONTROL=1 leaves out the restart.
"""
import json
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from plain_rig import CONTROL, budget, mail, need, up, within

office, mast, clinic = (Node(name) for name in ("office", "mast", "clinic"))
befriend(office, mast)
befriend(mast, clinic)
budget(office, 26)
up(office, mast, clinic)
clinic.kill()
time.sleep(12)
ids = [office.send(clinic, b"are you there?", "2s") for _ in range(50)]
time.sleep(3)
if not CONTROL:
    office.process.terminate()
    office.process.wait()
    up(office)
for at in range(0, 1000, 100):
    messages = [{"to": f"home-{i}", "body": "aGk="} for i in range(at, at + 100)]
    office.call("/v1/batch?deadline=1s", json.dumps({"messages": messages}).encode())
    within(20, lambda: mail(office)["pending"] == 0, "the deadlines pass")
need(office.call("/v1/outbox")[1]["messages"][0]["id"] not in ids, "the letters are shelved")
need(office.send(clinic, b"call us"), "a later letter is accepted")
up(clinic)
left = lambda: sum(office.state(id) != "failed expired" for id in ids)
until(45, lambda: not left())
verdict(not left(), f"{left()} of 50 shelved letters that never left are not expired 45 s after their name's return")
