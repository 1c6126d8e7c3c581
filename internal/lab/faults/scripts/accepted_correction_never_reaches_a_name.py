"""I6: the node sends an accepted alert to each name. docs/guide.md: "The node refuses the new list if the old alert has already ended and failed for one of its names."

An office alerts a home that is off, and cancels that. It sends 16 other alerts, and then a corrected list with the first key and a deadline of a day. The home comes on.
FAULT_CASE=disk: in place of the 16 alerts, the office loses its disk and catches up wholly.
FAULT_CASE=blind: as disk, but the office's friend restarts too.
FAULT_CASE=back: the list is corrected and the old alert cancelled, as the guide says. That was a mistake, so it is corrected back in the same way.

Right: the last list is refused, or the home gets the alert.
FAULT_CONTROL=1 sends 5 alerts, keeps the disk, or adds a name to the last list.
"""
import shutil
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from clients_rig import CONTROL, start_alert, up
from couriers_rig import CASE
from warnings_rig import recipients, try_alert

office, friend, home = Node("office"), Node("friend"), Node("home")
befriend(office, friend)
befriend(friend, home)
up(office, friend, home)
home.kill()
terms = (b"boil water", "deadline=1d", "k")
first, names = start_alert(office, ["home", "other"], *terms), ["home", "friend"]
second = start_alert(office, names, *terms) if CASE == "back" else ""
office.cli("cancel", first)
if CASE == "back":
    names = ["home", "other"] + ["third"] * CONTROL
elif CASE in ("disk", "blind"):
    office.kill()
    if CASE == "blind":
        friend.kill()
        friend.start()
    if not CONTROL:
        shutil.rmtree(office.dir / "data")
    up(office)
else:
    time.sleep(32)
    for i in range(5 if CONTROL else 16):
        start_alert(office, ["friend"], b"the river is at %d cm" % i)
code, last = try_alert(office, names, *terms)
if code != 202:
    verdict(code == 400, f"the last list gets {code} {last.get('code')}")
if second:
    office.cli("cancel", second)
up(home)
until(35, home.inbox)
verdict(bool(home.inbox()), f"the last list gets 202; the home is on and has {home.inbox()}; with a day to go, it is {recipients(office, last['id'])['home']}")
