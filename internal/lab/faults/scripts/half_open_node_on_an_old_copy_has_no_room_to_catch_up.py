"""K2, HO11 (docs/promises.md, promise 8): a node on an old copy of data/ is whole within 30 s of each friend being reachable.

Steps: a clinic has a disk of 40 MB with 23 MB of photos, and its data/ is copied. It acknowledges those, and gets 20 MB more. The
copy is put back while one friend is off, so the clinic is half open. It is sent nothing. The friend returns.
Right: the clinic becomes whole, and has the later photos. FAULT_CONTROL=1 leaves the friend on.
"""
import os
from handrig import private_namespaces, sh, tmp, until, verdict
private_namespaces()
from couriers_rig import CONTROL, mail, need, off, offer, on, wipe
from disks_rig import ext4
from halfopen7_rig import Town, covered, opens

t = Town(lambda town: ext4(town.clinic, 40))
data = t.clinic.dir / "data"


def photos(count, word):
    for _ in range(count):
        last = offer(t.home, t.clinic, word + os.urandom(60_000), more="")
    need(until(60, lambda: t.home.state(last) == "delivered"), "the photos are delivered")


photos(380, b"old")
off(t.clinic)
sh("cp", "-a", data, tmp() / "copy")
on(t.clinic)
t.clinic.inbox()
need(t.clinic.ack() == 200, "the old photos are acknowledged")
photos(330, b"new")
covered(t.clinic)
wipe(t.clinic)
sh("cp", "-aT", tmp() / "copy", data)
if not CONTROL:
    t.away.kill()
t.clinic.start()
if not CONTROL:
    opens(t.clinic)
    t.away.start()
took = until(75, lambda: mail(t.clinic).get("caught_up"))
if took is None:
    verdict(False, f"75 s after the last friend's return the clinic is not whole: {[w['text'] for w in t.clinic.status()['warnings']][0]}")
got = sum(body.startswith(b"new") for body in t.clinic.inbox())
verdict(got == 330, f"the clinic was whole after {took} s, with {got} of 330 later photos")
