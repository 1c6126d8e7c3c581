"""JN7 (an invitation reaches a node that is off when it is sent), and D14 for the plain letter behind it.

A clinic invites a home that is off, and writes it a letter with no couriers. The home and its one friend lose their disks, and come back.
Right: the home gets both.
FAULT_CONTROL=1 loses no disk.
"""
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from doors_rig import CONTROL, invitation, stage, stop, up
from plain_rig import lose_disk

clinic, harbor, cousin, home = (Node(name) for name in ("clinic", "harbor", "cousin", "home"))
for pair in ((clinic, harbor), (clinic, cousin), (harbor, home)):
    befriend(*pair)
up(clinic, harbor, cousin, home)
clinic.cli("send", "home", "hello", "--wait")
stop(home)
clinic.cli("friend", "invite", "home")
time.sleep(2)
id = clinic.send(home, b"plain")
time.sleep(15)
if not CONTROL:
    lose_disk(home)
    lose_disk(harbor)
    harbor.start()
up(home)
took = until(35, lambda: stage(home, "clinic") == "received" and clinic.state(id) == "delivered")
verdict(took is not None, f"the home lists {stage(home, 'clinic')!r}; the clinic says {invitation(clinic, 'home').get('text')!r}; the letter is {clinic.state(id)}")
