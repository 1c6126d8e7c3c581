"""docs/couriers.md: until couriers have heard of a cancel, "`voltmesh outbox` names those that may still deliver the message, so look there before you switch off".

An alert waits for a home that is off. Its owner taps "Let friends carry it" beside that message on the page, which is POST /v1/sent/ID/couriers.
She then cancels the alert, and switches off as soon as `outbox` names no courier. The home comes on.
FAULT_CASE=away has the courier off from before the cancel until the office has been switched off, and the office stay on for 20 s.

Right: the home does not get the alert, or `outbox` went on naming the courier.
FAULT_CONTROL=1 cancels the message by its own id.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from clients_rig import alert, start_alert
from couriers_rig import CASE, CONTROL, carried, chain, deliver, need, off, on, outbox_line, up

office, harbor, home = chain("office", "harbor", "home")
up(office, harbor, home)
deliver(office, home, b"hello")
off(home)
call = start_alert(office, ["home"], b"leave your house")
need(until(10, lambda: alert(office, call)["pending"]), "the alert has its message")
id = alert(office, call)["recipients"][0]["id"]
need(office.call(f"/v1/sent/{id}/couriers", b"")[0] == 200, "the message asks for couriers")
carried(office, id, harbor)
if CASE:
    off(harbor)
office.cli("cancel", id if CONTROL else call)
if CASE:
    time.sleep(20)
until(10, lambda: "harbor" not in outbox_line(office, id))
line = outbox_line(office, id)
off(office)
on(*([harbor, home] if CASE else [home]))
until(30, lambda: b"leave your house" in home.inbox())
verdict(b"leave your house" not in home.inbox() or "harbor" in line, f"after the cancel `outbox` said {line[len(id):].strip()!r}; the home got {home.inbox()[1:]}")
