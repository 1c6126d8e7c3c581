"""HO3 (docs/recovery.md, What works meanwhile): a new message waits behind an older one to the same name that is still pending. It
can pass only "one that only absent friends know of" (X50).

Steps: a clinic has a disk of 40 MB with 9 MB of unread photos, and two friends, which both hold everything. It writes to a home that
is off, and the letter waits. The clinic loses its mail while one friend is off, and is half open. The home returns, and the clinic
writes to it again. The friend returns.
Right: both letters arrive, in order. FAULT_CONTROL=1 leaves out the photos.
"""
import os, time
from handrig import private_namespaces, until, verdict
private_namespaces()
from couriers_rig import CONTROL, deliver, need, off, offer, on
from disks_rig import ext4
from halfopen7_rig import Town, lost_nothing, waiting_for

t = Town(lambda town: ext4(town.clinic, 40))
for _ in range(0 if CONTROL else 150):
    last = offer(t.home, t.clinic, os.urandom(60_000), more="")
deliver(t.home, t.clinic, b"that was all")
off(t.home)
old = offer(t.clinic, t.home, b"evacuate", more="")
time.sleep(3)
t.drown()
on(t.home)
new = offer(t.clinic, t.home, b"bring blankets", more="")
until(15, lambda: t.home.inbox())
t.become_whole()
need(lost_nothing(t.clinic), "the clinic has lost no history")
until(35, lambda: len(t.home.inbox()) == 2)
verdict(t.home.inbox() == [b"evacuate", b"bring blankets"], f"the home has {t.home.inbox()}; the older letter is {t.clinic.state(old)}, waiting for {waiting_for(t.clinic, old)}")
