"""docs/page.md: after a lost disk "erased conversations stay erased". A11: an erasure survives once `covered` is true.

A home has sent 60 texts to a clinic from its page. It loses its disk, and gives up its slow friend during the catch-up.
The owner writes once more to the clinic, and erases that conversation: 200, and `covered`. The friend then brings the rest.
FAULT_CASE=off: the friend is off when it is given up, and a second one, made after the texts, covers the erasure. FAULT_CASE=all erases all conversations.

Right: the page shows none of the texts, and no file has them. FAULT_CONTROL=1 erases once the rest is back.
"""
import time

from handrig import befriend, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import off
from history_rig import api, shown, town, write
from plain_rig import CASE, CONTROL, covered, lose_disk, mail, need, said, up, within

home, hub, clinic, wire = town()
up(home, hub, clinic)
texts = write(home, clinic, 60, 5000)
if CASE == "off":
    off(hub)
wire.set(kbit_s=64)
lose_disk(home)
if CASE == "off":
    befriend(home, clinic)
home.start()
time.sleep(15)
within(30, lambda: api(home, "POST", "/v1/friends/hub/give-up")[0] == 200, "the friend is given up")
within(60, lambda: mail(home).get("caught_up"), "the home opens")
wire.set(kbit_s=50000)
write(home, clinic, 1, 20)


def erase() -> None:
    need(api(home, "DELETE", "/v1/conversations" + ("" if CASE == "all" else "/clinic"))[0] == 200, "the erasure")
    time.sleep(2)
    covered(home)


def on_disk() -> int:
    files = b"".join(p.read_bytes() for p in home.dir.rglob("*") if p.is_file())
    return sum(text[:40] in files for text in texts)


if not CONTROL:
    erase()
if CASE != "off":
    off(hub)  # a restart only spares the test the 5 minutes' wait
hub.start()
until(40, lambda: len([line for line in said(home, "caught up, ") if "nothing lost" in line or "may be lost" in line]) > 1)
time.sleep(5)
api(home, "PUT", "/v1/conversations")
time.sleep(5)
if CONTROL:
    erase()
time.sleep(15)
back, kept = len(set(shown(home)[0] or []) & set(texts)), on_disk()
verdict(not back and not kept, f"of the erased conversation's {len(texts)} texts, the page shows {back} and the disk has {kept}")
