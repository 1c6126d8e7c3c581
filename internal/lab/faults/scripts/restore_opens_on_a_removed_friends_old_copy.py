"""A11 (a cancel or acknowledgement survives a lost disk once covered), U3, and "What you revoked after the backup stays revoked".

A home has one friend, and is backed up. It has an unread letter, and one waiting for a clinic that is off. The home and its friend remove each other, and the
home makes a new friend. It acknowledges the letter, cancels the other, and is covered. It is ruined and restored while the new friend is off for a while.
The status says to give the old friend a path, so that adds the card again.

Right: the cancelled letter does not arrive, and the acknowledged one is not shown. FAULT_CONTROL=1 makes a new backup after the change of friends.
FAULT_CASE=on leaves the new friend on.
"""
import os
import shutil
import time

from handrig import Node, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from couriers_rig import CASE, CONTROL, chain, deliver, mail, need, off, offer, on, up

os.environ["VOLTMESH_PASSPHRASE"] = "five random words for tests"


def backup(node: Node):
    node.cli("backup", file := tmp() / f"{node.name}.backup")
    return file


def covered(node: Node) -> None:
    time.sleep(2)
    need(until(40, lambda: mail(node).get("covered")), "friends have copies of everything")


home, old, clinic, new = chain("home", "old", "clinic", "new")
befriend(old, new)
up(home, old, clinic, new)
file = backup(home)
deliver(clinic, home, b"hello")
off(clinic)
id = offer(home, clinic, b"send the boat", more="")
covered(home)
home.cli("friend", "remove", "old")
old.cli("friend", "remove", "home")
befriend(home, new)
need(until(30, home.ready), "the new link is up")
need(len(home.inbox()) == 1 and home.ack() == 200, "the letter is read")
need(home.call(f"/v1/sent/{id}/cancel", b"")[0] == 200, "the cancel is taken")
covered(home)
time.sleep(20)
if CONTROL:
    file = backup(home)
home.kill()
shutil.rmtree(home.dir)
home.cli("restore", file)
home.cursor, home.read = "", []
if CASE != "on":
    off(new)
old.add(home)
on(clinic)
home.start()
again = until(40, home.inbox)
print(again, home.state(id), home.status().get("warnings"))
time.sleep(10)
if CASE != "on":
    on(new)
time.sleep(30)
arrived = b"send the boat" in clinic.inbox()
verdict(not arrived and not home.inbox(), f"cancelled letter arrived: {arrived} ({home.state(id)}); acknowledged mail shown again: {home.inbox()}")
