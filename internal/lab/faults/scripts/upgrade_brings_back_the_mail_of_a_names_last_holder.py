"""docs/people.md: `person remove` "erases her inbox and conversations", and her messages then leave the node's log.

On 0c78beb7 (FAULT_OLD6), ana@home has 60 unread letters. The home loses its disk, and gives up its slow friend when some of them are back.
The owner removes her, upgrades the node, and gives her name to someone else. The friend then brings the rest.
FAULT_CASE=before gives the name again before the upgrade.

Right: only the newcomer is listed, and no file has the letters. FAULT_CONTROL=1 gives the name to nobody.
"""
import os
import time

from handrig import VOLTMESH, Node, befriend, private_namespaces, verdict

private_namespaces()
from couriers_rig import off
from history_rig import api, town
from operator_rig import release
from people_rig import deliver, reload
from plain_rig import CASE, CONTROL, covered, lose_disk, mail, need, said, up, within

home, hub, clinic, wire = town()
home.program = [release("FAULT_OLD6")]


def change_ana(method: str) -> None:
    need(api(home, method, "/v1/people/ana")[0] == 200, f"{method} of the person")
    time.sleep(3)


def give_the_name_again() -> None:
    if not CONTROL:
        change_ana("POST")


def upgrade() -> None:
    off(home)
    home.program = [VOLTMESH]
    home.start()
    within(60, lambda: mail(home).get("caught_up") and home.links()["school"], "the upgraded home opens")
    time.sleep(3)


up(home, hub, clinic)
change_ana("POST")
deliver(clinic, "ana@home", [b"SECRET" + os.urandom(5000) for _ in range(60)])
covered(home)
wire.set(kbit_s=64)
lose_disk(home)
home.start()
time.sleep(15)
off(hub)
time.sleep(5)
within(30, lambda: api(home, "POST", "/v1/friends/hub/give-up")[0] == 200, "the friend is given up")
within(60, lambda: mail(home).get("caught_up"), "the home opens")
wire.set(kbit_s=50000)
befriend(home, school := Node("school"))  # a name is given again only once a friend has the removal
reload(home)
school.start()
within(30, lambda: home.links().get("school"), "the new friend links")
change_ana("DELETE")
for step in (give_the_name_again, upgrade) if CASE == "before" else (upgrade, give_the_name_again):
    step()
opened = len(said(home, "caught up,"))
hub.start()
within(40, lambda: len(said(home, "caught up,")) > opened, "the rest is fetched")
time.sleep(15)
people = {p["name"]: p["unread"] for p in api(home, "GET", "/v1/people")[1]["people"]}
kept = sum(p.read_bytes().count(b"SECRET") for p in home.dir.rglob("*") if p.is_file())
verdict(people == ({} if CONTROL else {"ana": 0}) and not kept, f"the people and their unread mail are {people}, and the disk has {kept} of her 60 letters")
