"""A11 and K1: a cancel or acknowledgement survives a lost disk once it is covered, and a node that catches up gives no wrong answer.

A home has an unread letter, and one that waits for a clinic that is off. The home and its friend remove each other, and the home makes a new friend. It
acknowledges the one letter, cancels the other, and is covered. It is ruined, and brought back. FAULT_CASE says how:

- image (the default): from an image of before the change, with data/ emptied as docs/recovery.md says. The former friend adds its card to give it a path.
  All nodes are on.
- third: from a backup that names a further friend, which has been off since before these letters. That one gives it a path, and no card is added.
  The new friend is off for a minute.
- key: from node.key alone, and the former friend's card. All nodes are on.

Right: the cancelled letter does not arrive, and the acknowledged one is not shown. FAULT_CONTROL=1 adds the new friend's card before the home starts.
"""
import os
import shutil
import time

from handrig import befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, authority, boot, deliver, need

CASE = os.environ.get("FAULT_CASE") or "image"
home, former, clinic, later, third = (Host(name) for name in ("home", "former", "clinic", "later", "third"))


def covered() -> None:
    time.sleep(2)
    need(until(40, lambda: home.status()["mail"]["covered"]), "friends have copies of everything")


for pair in ((home, former), (former, clinic), (clinic, later), (former, later), (former, third)):
    befriend(*pair)
if CASE == "third":
    befriend(home, third)
boot(home, former, clinic, later, third)
backup = home.backup()
sh("cp", "-a", home.dir, tmp() / "image")
third.stop()
deliver(clinic, home, [b"hello"])
clinic.stop()
letter = need(home.send(clinic, b"send the boat"), "the offer is accepted")
covered()
home.cli("friend", "remove", "former")
former.cli("friend", "remove", "home")
befriend(home, later)
need(until(30, lambda: home.links()["later"]), "the new link is up")
need(len(home.inbox()) == 1 and home.ack() == 200, "the letter is read")
need(home.call(f"/v1/sent/{letter}/cancel", b"")[0] == 200, "the cancel is taken")
covered()
time.sleep(20)
home.ruin()
if CASE == "third":
    later.stop()
    home.cli("restore", backup)
elif CASE == "image":
    shutil.copytree(tmp() / "image", home.dir, ignore=shutil.ignore_patterns("data"))
else:
    home.dir.mkdir()
    shutil.copy(tmp() / "image" / "node.key", home.dir)
    home.cli("join", authority("enroll", home.cli("init", "home", "--listen", home.address, "--api", f"127.0.0.1:{home.api}")))
    home.add(former)
if CASE != "third":
    former.add(home)
if CONTROL:
    home.add(later)
for node in (third, clinic, home):
    node.start()
until(40, home.unread)
shown, warnings = home.unread() or [], [warning["code"] for warning in home.status()["warnings"]]
time.sleep(15)
if CASE == "third":
    later.start()
time.sleep(15)
arrived = b"send the boat" in clinic.inbox()
verdict(not arrived and not shown, f"the cancelled letter arrived: {arrived} ({home.state(letter)}); acknowledged mail shown again: {shown}; warnings: {warnings}")
