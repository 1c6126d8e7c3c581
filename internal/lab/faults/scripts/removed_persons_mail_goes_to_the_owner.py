"""B3; docs/people.md: `person remove` "erases her inbox and conversations", and her messages then leave the node's log.

ana@home has 60 unread letters. The home loses its disk, and gives up its slow friend 15 s into the catch-up. Her record and some letters are back by then.
The owner removes her. The friend then brings the rest.
FAULT_CASE=off: the friend goes off in the middle of the catch-up, and is given up for that. FAULT_CASE=wait: nobody restarts, and the 5 minutes pass.

Right: the owner's inbox has none of her letters, and no file has. FAULT_CONTROL=1 removes her once the rest is back.
"""
import os
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import off
from history_rig import api, town
from people_rig import body_of, deliver, inbox
from plain_rig import CASE, CONTROL, covered, lose_disk, mail, need, said, up, within

home, hub, clinic, wire = town()
up(home, hub, clinic)
home.cli("person", "add", "ana")
deliver(clinic, "ana@home", texts := [b"SECRET" + os.urandom(5000) for _ in range(60)])
covered(home)
wire.set(kbit_s=64)
lose_disk(home)
home.start()
time.sleep(15)
if CASE == "off":
    off(hub)
    time.sleep(5)
within(30, lambda: api(home, "POST", "/v1/friends/hub/give-up")[0] == 200, "the friend is given up")
within(60, lambda: mail(home).get("caught_up"), "the home opens")
wire.set(kbit_s=50000)
time.sleep(2)
need(api(home, "GET", "/v1/inbox?person=ana")[0] == 200, "her record is back")
if not CONTROL:
    home.cli("person", "remove", "ana")
time.sleep(6)
if CASE != "off":
    covered(home)
if CASE not in ("off", "wait"):
    off(hub)  # a restart only spares the test the 5 minutes' wait
if CASE != "wait":
    hub.start()
until(320 if CASE == "wait" else 30, lambda: said(home, "nothing lost"))
if CONTROL:
    time.sleep(2)
    home.cli("person", "remove", "ana")
time.sleep(15)
hers = [m for m in inbox(home)[0] if body_of(m) in texts]
kept = sum(p.read_bytes().count(b"SECRET") for p in home.dir.rglob("*") if p.is_file())
sample = [{k: v for k, v in m.items() if k != "body"} for m in hers[:1]]
verdict(not hers and not kept, f"of her {len(texts)} letters, the owner's inbox has {len(hers)} and the disk {kept}: {sample}")
