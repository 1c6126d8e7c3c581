"""A11 and U4: a cancel or acknowledgement survives a lost disk once it is covered, and nodes can be upgraded in any order.

A home on 9ca07a8 has one friend, which is upgraded. It is backed up, and has an unread letter and one that waits for a clinic that is off. The home and
its friend remove each other, and the home makes a new friend. It acknowledges the one letter, cancels the other, and is covered. It is ruined, and
restored with 9ca07a8 while the new friend is off. Its status says to give the former friend a path, so that adds the card again.

Right: the cancelled letter does not arrive, and the acknowledged one is not shown. FAULT_CONTROL=1 leaves the former friend on 9ca07a8 too.
"""
import time

from handrig import VOLTMESH, befriend, private_namespaces, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, deliver, need, release

LAST = release("FAULT_OLD5")
home, former, clinic, later = Host("home", LAST), Host("former", LAST if CONTROL else VOLTMESH), Host("clinic"), Host("later")


def covered() -> None:
    time.sleep(2)
    need(until(40, lambda: home.status()["mail"]["covered"]), "friends have copies of everything")


for pair in ((home, former), (former, clinic), (clinic, later), (former, later)):
    befriend(*pair)
boot(home, former, clinic, later)
backup = home.backup()
deliver(clinic, home, [b"hello"])
clinic.stop()
letter = need(home.send(clinic, b"send the boat"), "the offer is accepted")
covered()
home.cli("friend", "remove", "former")
former.cli("friend", "remove", "home")
befriend(home, later)
need(until(30, home.ready), "the new link is up")
need(len(home.inbox()) == 1 and home.ack() == 200, "the letter is read")
need(home.call(f"/v1/sent/{letter}/cancel", b"")[0] == 200, "the cancel is taken")
covered()
time.sleep(20)
home.ruin()
later.stop()
home.cli("restore", backup)
former.add(home)
clinic.start()
home.start()
until(40, home.unread)
shown = home.unread() or []
time.sleep(10)
later.start()
time.sleep(20)
arrived = b"send the boat" in clinic.inbox()
verdict(not arrived and not shown, f"the cancelled letter arrived: {arrived} ({home.state(letter)}); acknowledged mail shown again: {shown}")
