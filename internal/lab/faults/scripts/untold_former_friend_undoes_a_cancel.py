"""A11 and K1: a cancel or acknowledgement survives a lost disk once it is covered, and a node that catches up gives no wrong answer.

A home has an unread letter, and one that waits for a clinic that is off. Its friend removes its card, and the home makes a new friend. It
acknowledges the one letter, cancels the other, and is covered. It is ruined, and brought back from an image of before the change, with data/
emptied as docs/recovery.md says. The former friend adds its card to give it a path. All nodes are on. FAULT_CASE says why the former friend
never heard that the home went on without it:

- off (the default): each removes the other, but the former friend is off then, and for 45 s more.
- onesided: the home leaves the dead card in its settings.
- unheard: like onesided, but the new friend is off at first.
- third: like off, but the home is restored from a backup. That also names a friend which has been off since before these letters, and gives it
  a path, so no card is added. The new friend is off at first.

Right: the cancelled letter does not arrive, and the acknowledged one is not shown. With FAULT_CONTROL=1, both are on and remove each other.
"""
import os
import shutil
import time

from handrig import befriend, private_namespaces, sh, tmp, until, verdict
from operator_rig import CONTROL, Host, boot, deliver, need

private_namespaces()
CASE = os.environ.get("FAULT_CASE") or "off"
ONESIDED, LATE = CASE in ("onesided", "unheard"), CASE in ("third", "unheard")
AWAY = not ONESIDED and not CONTROL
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
if AWAY:
    former.stop()
if not ONESIDED or CONTROL:
    home.cli("friend", "remove", "former")
former.cli("friend", "remove", "home")
befriend(home, later)
need(until(30, lambda: home.links().get("later")), "the new link is up")
need(len(home.inbox()) == 1 and home.ack() == 200, "the letter is read")
need(home.call(f"/v1/sent/{letter}/cancel", b"")[0] == 200, "the cancel is taken")
covered()
if AWAY:
    time.sleep(45)
    former.start()
time.sleep(15)
home.ruin()
if LATE:
    later.stop()
if CASE == "third":
    home.cli("restore", backup)
else:
    shutil.copytree(tmp() / "image", home.dir, ignore=shutil.ignore_patterns("data"))
    former.add(home)
for node in (third, clinic, home):
    node.start()
until(25, home.unread)
shown, warnings = home.unread() or [], [warning["code"] for warning in home.status()["warnings"]]
time.sleep(10)
if LATE:
    later.start()
time.sleep(10)
arrived = b"send the boat" in clinic.inbox()
verdict(not arrived and not shown, f"the cancelled letter arrived: {arrived} ({home.state(letter)}); acknowledged mail shown again: {shown}; warnings: {warnings}")
