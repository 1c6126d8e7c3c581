"""docs/recovery.md: "Invitations come back, with their answers."

A clinic invites a shop. While its only friend is off, its owner withdraws the invitation. Its data/ is then lost, and the rest of its folder stays.
The friend comes back, the clinic catches up, and the shop's owner accepts.

Right: the shop is no friend. FAULT_CONTROL=1 keeps data/. FAULT_CASE=old plays it on 0c78beb7, which holds.
"""
import os

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from strain_rig import CASE, CONTROL, api, mail, need, up, wipe


def invitations(node: Node) -> list[str]:
    return [i["state"] for i in api(node, "GET", "/v1/invitations")[1].get("invitations", [])]


clinic, home, shop = Node("clinic"), Node("home"), Node("shop")
befriend(clinic, home)
befriend(home, shop)
for node in (clinic, home, shop) if CASE == "old" else ():
    node.program = [os.environ["FAULT_OLD6"] + "/voltmesh"]
up(clinic, home, shop)
need(api(clinic, "POST", f"/v1/invitations/shop?address={clinic.address}")[0] == 202, "the invitation")
need(until(40, lambda: invitations(shop) == ["received"] and invitations(clinic) == ["sent"] and mail(clinic)["covered"]), "it arrives")
home.kill()
need(until(60, lambda: api(clinic, "DELETE", "/v1/invitations/shop")[0] == 200), "the withdrawal")
clinic.kill()
if not CONTROL:
    wipe(clinic)
up(home, clinic)
until(10, lambda: invitations(clinic))
shown = invitations(clinic)
api(shop, "POST", "/v1/invitations/clinic/accept")
until(40, lambda: "shop" in clinic.links() or invitations(shop) == ["withdrawn"])
verdict("shop" not in clinic.links() and shown in ([], ["withdrawn"]), f"after the catch-up the clinic shows {shown}; the shop shows {invitations(shop)}; the clinic's friends are {clinic.links()}")
