"""A8, P12; docs/mail.md, Catching up, step 5; docs/page.md: until the history is back, the page "erases nothing".

A home with a disk of 16 MiB has sent 40 texts from its page, and is covered. It loses its disk and catches up. Its friend hub goes off before the history is back.
A new neighbour sends 195 photos, which a program reads and acknowledges. The disk is not full. The owner presses Start, and sends 20 texts. The hub returns.
FAULT_CASE=slow: the hub stays on, at 16 kbit/s, and there are no photos. Another program leaves 1.9 MB free until the texts are sent.

Right: the page shows the 40 earlier texts. FAULT_CONTROL=1 leaves out the 20 texts.
"""
import os
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from disks_rig import tmpfs
from history_rig import api, shown, town, write
from plain_rig import CASE, CONTROL, lose_disk, mail, need, said, up, within

home, hub, clinic, wire = town()
next_door = Node("neighbour")
tmpfs(home, 16)
up(home, hub, clinic)
texts = write(home, clinic, 40, 4000)
wire.set(kbit_s=100)
lose_disk(home)
home.start()
within(120, lambda: mail(home).get("caught_up"), "the home catches up")
wire.set(kbit_s=16) if CASE else hub.kill()
befriend(home, next_door)
up(next_door)
for count in range(1, 0 if CASE else 196):
    within(30, lambda: next_door.send(home, os.urandom(60000), "1h"), "a photo is accepted")
    if count % 5 == 0:
        within(20, lambda: len(home.inbox()) == count, "the photos arrive")
        home.ack()
other, room = home.dir / "data" / "other", os.statvfs(home.dir / "data")
if CASE:
    other.write_bytes(bytes(room.f_bavail * room.f_bsize - 1_900_000))
    time.sleep(6)
need(api(home, "PUT", "/v1/conversations")[0] == 200, "Start")
for _ in range(0 if CONTROL else 20):
    need(api(home, "POST", "/v1/conversations/neighbour", os.urandom(2000).hex().encode())[0] == 202, "the page sends")
time.sleep(5)
full = mail(home)["disk_full"]
wire.set(kbit_s=20000)
other.unlink() if CASE else hub.start()


def back() -> int:
    time.sleep(1)
    return len(set(texts) & set(shown(home)[0] or []))


until(45, lambda: back() == 40)
verdict(back() == 40, f"the page has {back()} of 40 earlier texts; disk_full was {full}; covered: {mail(home)['covered']}; the log says {said(home, 'no longer')}")
