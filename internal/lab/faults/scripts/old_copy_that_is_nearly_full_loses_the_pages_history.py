"""docs/page.md: a catch-up keeps the history that the node's own disk has.

Steps: a clinic has a disk of 40 MB. Its page has 50 photos that were read, of which friends keep only the newest. Then 18 MB of
photos come, and its data/ is copied. It acknowledges those, and gets more. The copy is put back, and lacks room for them.
Right: the clinic becomes whole with the later photos, and its page still has the 50.
"""
import json
import os
from handrig import private_namespaces, sh, tmp, until, verdict
private_namespaces()
from couriers_rig import mail, need, off, offer, on, wipe
from disks_rig import ext4
from halfopen7_rig import Town, covered
from warn7_rig import api, page

t = Town(lambda town: ext4(town.clinic, 40))
data = t.clinic.dir / "data"


def photos(count, word):
    ids = [offer(t.home, t.clinic, word + os.urandom(60_000), more="") for _ in range(count)]
    need(until(60, lambda: t.home.state(ids[-1]) == "delivered"), "the photos are delivered")
    return ids


def acknowledge():
    t.clinic.inbox()
    need(t.clinic.ack() == 200, "the photos are acknowledged")


need(api(t.clinic, "PUT", "/v1/conversations", b"")[0] == 200, "the page is started")
read = photos(50, b"read")
page(t.clinic)
need(api(t.clinic, "POST", "/v1/conversations/home/read", json.dumps({"ids": read}).encode())[0] == 200, "the page has shown them")
acknowledge()
photos(300, b"old")
off(t.clinic)
sh("cp", "-a", data, tmp() / "copy")
on(t.clinic)
acknowledge()
photos(230, b"new")
covered(t.clinic)
wipe(t.clinic)
sh("cp", "-aT", tmp() / "copy", data)
t.clinic.start()
if until(75, lambda: mail(t.clinic).get("caught_up")) is None:
    verdict(False, f"the clinic is not whole after 75 s: {[w['text'] for w in t.clinic.status()['warnings']][0]}")
later = sum(body.startswith(b"new") for body in t.clinic.inbox())
kept = len(set(read) & {entry.get("id") for entry in page(t.clinic) or []})
verdict((later, kept) == (230, 50), f"the clinic has {later} of 230 later photos, and its page {kept} of 50 read ones")
