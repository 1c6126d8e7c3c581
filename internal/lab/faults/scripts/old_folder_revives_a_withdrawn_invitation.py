"""docs/recovery.md: "What you revoked after the backup stays revoked, once the node has caught up... The same goes for an old copy of the folder."

A clinic invites a shop, and its folder is copied. Its owner withdraws the invitation, and the shop hears that. The disk dies, and the copy is put back.
Once the clinic has caught up, the shop's owner asks to be its friend.

Right: the clinic's owner is asked, and the shop is no friend until she accepts. FAULT_CONTROL=1 only restarts the clinic.
FAULT_CASE=lost is for "An invitation lasts 7 days" and "outlasts lost disks": the shop is restored from a backup while the invitation waits there.
Right: it can still accept, or else the clinic no longer says that the shop has the invitation.
"""
import os
import shutil
import time

from handrig import befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from operator_rig import CONTROL, Host, boot, need
from people_rig import api


def invitations(node: Host) -> list[str]:
    return [f"{i['state']}: {i['text']}" for i in api(node, "GET", "/v1/invitations")[1].get("invitations", [])]


clinic, home, shop = Host("clinic"), Host("home"), Host("shop")
befriend(clinic, home)
befriend(home, shop)
boot(clinic, home, shop)
clinic.cli("friend", "invite", "shop")
need(until(40, lambda: "received" in str(invitations(shop)) and "sent" in str(invitations(clinic))), "the invitation arrives")
if os.environ.get("FAULT_CASE") == "lost":
    time.sleep(2)
    backup = shop.backup()
    shop.kill()
    if not CONTROL:
        shop.ruin()
        shop.cli("restore", backup)
    boot(shop)
    time.sleep(30)
    said: list[str] = invitations(clinic)
    code, answer = shop.attempt("friend", "accept", "clinic")
    verdict(code == 0 or "sent" not in str(said), f"the clinic says {said}; accepting gives {answer!r}")

clinic.stop()
shutil.copytree(clinic.dir, tmp() / "copy")
boot(clinic)
need(api(clinic, "DELETE", "/v1/invitations/shop")[0] == 200, "the withdrawal")
need(until(40, lambda: "withdrawn" in str(invitations(shop)) and clinic.status()["mail"]["covered"]), "the shop hears of it")
clinic.kill()
if not CONTROL:
    clinic.ruin()
    shutil.copytree(tmp() / "copy", clinic.dir)
boot(clinic)
time.sleep(5)
shown: list[str] = invitations(clinic)
shop.cli("friend", "invite", "clinic")
linked = until(20, lambda: clinic.links().get("shop"))
verdict(linked is None, f"after the catch-up the clinic shows {shown}; the shop is a linked friend that nobody accepted: {linked is not None}")
