"""CO4, I20: `outbox` says "carried by harbor, so this node can be switched off", and a corrected list gives a shared message the later deadline.

An alert with a deadline of 30 s waits for a home that is off, and its message is given to couriers. The list is corrected, with a deadline of an hour.
The office is switched off once `outbox` says so, after the first deadline. The home comes on.

Right: the home gets the alert within 35 s.
FAULT_CONTROL=1 gives the first list an hour too.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from clients_rig import alert, start_alert
from couriers_rig import CONTROL, carried, chain, deliver, may_switch_off, need, off, on, up

office, harbor, home = chain("office", "harbor", "home")
up(office, harbor, home)
deliver(office, home, b"hello")
off(home)
call = start_alert(office, ["home"], b"boil water", "deadline=1h" if CONTROL else "deadline=30s", "k")
need(until(10, lambda: alert(office, call)["pending"]), "the alert has its message")
id = alert(office, call)["recipients"][0]["id"]
need(office.call(f"/v1/sent/{id}/couriers", b"")[0] == 200, "the message asks for couriers")
carried(office, id, harbor)
start_alert(office, ["home", "harbor"], b"boil water", "deadline=1h", "k")
office.cli("cancel", call)
time.sleep(40)
need(may_switch_off(office, id), "`outbox` says that the node can be switched off")
off(office)
on(home)
took = until(35, lambda: b"boil water" in home.inbox())
verdict(took is not None, f"the home got the alert after {took} s")
