"""docs/recovery.md, What works meanwhile: a half-open node whose new mail leaves no room for its past frees what its readers have had.

A clinic has a disk of 40 MB with 22 MB of unread photos, of which only one friend has copies. It loses its mail while that friend
is off. A new sender writes to it until it has no room, and its reader acknowledges all that it gets. The friend returns.

Right: the clinic becomes whole, and its reader gets the old photos.
FAULT_CASE=reader: it also has a named reader from before the loss, which must get every photo.
FAULT_CASE=upgrade: version 0.7 has already filled the disk with a part of the past.
FAULT_CONTROL=1 sends only a few new photos.
"""
import json
import os

from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CONTROL, mail, need, offer, wipe
from disks_rig import ext4
from halfopen7_rig import Town, covered, opens

CASE, OLD_PHOTOS = os.environ.get("FAULT_CASE"), 360


def prepare(town):
    ext4(town.clinic, 40)
    if CASE == "upgrade":
        town.clinic.program = [os.environ["FAULT_OLD7"] + "/voltmesh"]


t = Town(prepare)
clinic = t.clinic
if CASE == "reader":
    need(clinic.call("/v1/inbox?reader=pager")[0] == 200, "the pager is a reader")
t.near.kill()
for _ in range(OLD_PHOTOS):
    last = offer(t.home, clinic, b"old" + os.urandom(60_000), more="")
need(until(90, lambda: t.home.state(last) == "delivered"), "the old photos are delivered")
covered(clinic)
wipe(clinic)
t.away.kill()
t.near.start()
clinic.start()
opens(clinic)


def old_photos():
    if clinic.call("/v1/inbox")[0] == 200:
        clinic.inbox()
        clinic.ack()
    return sum(body.startswith(b"old") for body in clinic.inbox()) if mail(clinic).get("caught_up") else 0


def warned(text):
    return text in str(clinic.status().get("warnings"))


for _ in range(2 if CONTROL else 100):
    last = [offer(t.near, clinic, b"new" + os.urandom(60_000), more="") for _ in range(10)][-1]
    until(5, lambda: t.near.state(last) == "delivered")
    old_photos()
    if t.near.state(last) != "delivered":
        break
taken = len(clinic.read)
need(taken > 0, "the clinic has taken some new mail")
t.away.start()
if CASE == "upgrade":
    need(CONTROL or until(60, lambda: warned("takes no writes")), "version 0.7 fills its disk")
    clinic.kill()
    clinic.program = t.home.program
    clinic.start()
paged = set()


def page():
    code, answer = clinic.call("/v1/inbox?reader=pager")
    if code == 200 and answer["messages"]:
        paged.update(m["id"] for m in answer["messages"])
        clinic.call("/v1/inbox/ack?reader=pager", json.dumps({"cursor": answer["cursor"]}).encode())
    return len(paged)


if CASE == "reader":
    need(CONTROL or until(60, lambda: warned("has no room for the")), "the status names the remedy")
    until(5, lambda: mail(clinic).get("caught_up"))
    need(clinic.call("/v1/inbox?reader=pager")[0] == 200, "the pager is a reader")
took = until(90, lambda: (CASE != "reader" or page() >= taken + OLD_PHOTOS) & (old_photos() == OLD_PHOTOS))
verdict(took is not None, f"after {taken} new photos, the clinic was whole and its old mail read after {took} s; its warnings are {clinic.status().get('warnings')}")
