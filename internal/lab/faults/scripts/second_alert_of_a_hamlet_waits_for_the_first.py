"""Promise 6 (docs/promises.md), and 5457af33 ("Poll a hamlet's new names at once"): a name that is on gets its mail within 30 s.

A hamlet has lost its fibre and keeps a radio of 5 kbit/s. Its clinic has alerted 1,500 names that are off. Half a minute later the radio is
nearly idle, and a neighbour sends a second alert: to the same names, and to six homes of the town that are on.
That is FAULT_CASE=same. By default the second alert has only those six and 24 other names that are off.

Right: the six have it within 30 s.
FAULT_CONTROL=1 leaves the first alert out.
"""
import base64
import json
import os
import time

from handrig import Wire, private_namespaces, verdict

private_namespaces()
from links7_rig import CASE, CONTROL, Channel, Letters, boot, coast, hamlet, need

CASE = CASE or "short"
LIMIT, COUNT = int(os.environ.get("FAULT_LIMIT", 40)), int(os.environ.get("FAULT_NAMES", 1500))
marks, homes = coast(20, 8)
gate, neighbour, clinic, with_fibre, other = village = hamlet(5)
fibre, radio = Wire(with_fibre, homes[1]), Channel(5000).join(gate, homes[0])
boot(*marks, *homes, *village)
fibre.set(cut=True)
time.sleep(15)
need(not Letters().round([(neighbour, marks[0]), (clinic, marks[1])], 60, "texts across the radio took"), "mail crosses the radio")


def alert(sender, body, names):
    offer = {"list": "\n".join(names), "body": base64.b64encode(body).decode()}
    need(sender.call("/v1/alerts?deadline=1h", json.dumps(offer).encode())[0] == 202, "the alert is accepted")


dark, on, took = [f"dark-{i}" for i in range(COUNT)], homes[2:], {}
if not CONTROL:
    alert(clinic, b"boil water", dark)
time.sleep(30)
alert(neighbour, b"leave now", ([f"away-{i}" for i in range(24)] if CASE == "short" else dark) + [home.name for home in on])
began, air = time.monotonic(), radio.air()
while len(took) < len(on) and time.monotonic() < began + LIMIT:
    time.sleep(1)
    took |= {home: round(time.monotonic() - began) for home in on if home not in took and b"leave now" in home.inbox()}
verdict(len(took) == len(on) and max(took.values()) <= 30, f"the homes that are on had it after {[took.get(home, f'over {LIMIT}') for home in on]} s, "
        f"and the radio was {(radio.air() - air) / (time.monotonic() - began):.0%} busy")
