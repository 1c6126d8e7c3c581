"""docs/recovery.md: invitations "that you withdrew stay withdrawn". JN7, JN9, JN12: an invitation lasts 7 days, with a true state, and a decline as long.

A clinic invites a shop, and its folder is copied. Its owner withdraws, and invites again. The disk dies, and the copy is put back.
Right: the shop can accept the second invitation, which nobody withdrew. FAULT_CONTROL=1 only restarts, in every case.

FAULT_CASE=covered: she only withdraws, and the disk dies as soon as the status says `covered`. Right: it stays withdrawn.
FAULT_CASE=declined: the shop declines, and is restored from a backup. Right: the clinic still cannot ask again.
FAULT_CASE=accepted: the shop accepts while the clinic is off, and is restored. Right: they link, or the clinic does not list the shop.
"""
import os
import shutil
import time

from handrig import befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, need
from people_rig import api

CASE: str = os.environ.get("FAULT_CASE", "")


def states(node: Host) -> list[str]:
    return [i["state"] for i in api(node, "GET", "/v1/invitations")[1].get("invitations", [])]


clinic, home, shop = Host("clinic"), Host("home"), Host("shop")
befriend(clinic, home)
befriend(home, shop)
boot(clinic, home, shop)
clinic.cli("friend", "invite", "shop")
need(until(40, lambda: states(shop) == ["received"] and states(clinic) == ["sent"]), "the invitation arrives")
if CASE in ("declined", "accepted"):
    backup = shop.backup()
    if CASE == "accepted":
        clinic.stop()
    shop.cli("friend", "accept" if CASE == "accepted" else "decline", "clinic")
    time.sleep(4)
    shop.kill()
    if not CONTROL:
        shop.ruin()
        shop.cli("restore", backup)
    boot(shop)
    if CASE == "accepted":
        clinic.start()
        until(35, lambda: clinic.links().get("shop"))
        verdict(clinic.links().get("shop", True), f"the clinic's friends are {clinic.links()}, the shop's {shop.links()}; the shop lists {states(shop)}")
    clinic.cli("friend", "invite", "shop")
    time.sleep(10)
    verdict(states(shop) != ["received"], f"the shop lists {states(shop)}")

clinic.stop()
shutil.copytree(clinic.dir, tmp() / "copy")
boot(clinic)
time.sleep(3)
need(api(clinic, "DELETE", "/v1/invitations/shop")[0] == 200, "the withdrawal")
if CASE == "covered":
    need(until(10, lambda: clinic.status()["mail"]["covered"]), "covered")
else:
    time.sleep(3)
    clinic.cli("friend", "invite", "shop")
    time.sleep(4)
    need(states(shop) == ["received"], "the second invitation arrives")
clinic.kill()
if not CONTROL:
    clinic.ruin()
    shutil.copytree(tmp() / "copy", clinic.dir)
boot(clinic)
time.sleep(8)
shown: list[str] = states(clinic)
said = shop.attempt("friend", "accept", "clinic")
linked: bool = until(12, lambda: clinic.links().get("shop")) is not None
verdict(linked != (CASE == "covered"), f"the clinic shows {shown}; accepting gives {said}; linked: {linked}")
