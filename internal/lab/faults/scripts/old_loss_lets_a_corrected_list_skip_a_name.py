"""I6: the node sends an accepted alert to each name. docs/guide.md: "The node refuses the new list if the old alert has already ended and failed for one of its names."

An office once lost its disk, and caught up wholly from its friend. Later it alerts a home that is off, cancels that, and sends a corrected list with the same key,
and a deadline of a day. The home comes on.

Right: the corrected list is refused, or the home gets the alert.
FAULT_CONTROL=1 restarts the office with its disk.
"""
import json
import shutil

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from clients_rig import CONTROL, alert, b64, start_alert, up

office, friend, home = Node("office"), Node("friend"), Node("home")
befriend(office, friend)
befriend(friend, home)
up(office, friend, home)
office.kill()
if not CONTROL:
    shutil.rmtree(office.dir / "data")
up(office)
home.kill()
office.cli("cancel", start_alert(office, ["home", "typo"], b"boil water", "deadline=1d", "k"))
code, corrected = office.call("/v1/alerts?deadline=1d", json.dumps({"list": "home\nfriend", "body": b64(b"boil water")}).encode(), "k")
if code != 202:
    verdict(code == 400, f"the corrected list gets {code} {corrected.get('code')}")
up(home)
until(35, home.inbox)
[state] = [r for r in alert(office, corrected["id"])["recipients"] if r["to"] == "home"]
verdict(bool(home.inbox()), f"the corrected list gets 202; the home is on and has {home.inbox()}; with a day to go, it is {state['state']} {state.get('reason', '')}")
