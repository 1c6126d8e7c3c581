"""CO1, CO4: once `outbox` says "carried by harbor, so this node can be switched off", the message arrives without its sender.

A home is off. An alert's message to it and a later letter are both carried, over a link of 64 kbit/s. The owner corrects the alert's list with the same
options, cancels nothing, and stops the node in order 3 s later. The home comes on.
FAULT_CASE=fast has a short letter, a fast link and a stop at once. FAULT_CASE=stay keeps the office on until it is carried again.

Right: the home gets both within 35 s. FAULT_CONTROL=1 leaves the correction out.
"""
import os
import time

from handrig import Node, Wire, befriend, private_namespaces, until, verdict

private_namespaces()
from clients_rig import alert, start_alert
from couriers_rig import CASE, CONTROL, carried, deliver, may_switch_off, need, off, offer, on, up

office, harbor, home = Node("office"), Node("harbor"), Node("home")
Wire(office, harbor, kbit_s=100_000 if CASE == "fast" else 64)
befriend(harbor, home)
up(office, harbor, home)
deliver(office, home, b"hello")
off(home)
call: str = start_alert(office, ["home"], b"boil water", "deadline=1h", "k")
need(until(10, lambda: alert(office, call)["pending"]), "the alert has its message")
need(office.call(f"/v1/sent/{alert(office, call)['recipients'][0]['id']}/couriers", b"")[0] == 200, "the message asks for couriers")
id: str = offer(office, home, os.urandom(20 if CASE == "fast" else 40_000))
carried(office, id, harbor)
need(may_switch_off(office, id), "`outbox` says that the node can be switched off")
if not CONTROL:
    start_alert(office, ["home", "harbor"], b"boil water", "deadline=1h", "k")
time.sleep(0 if CASE == "fast" else 3)
if CASE == "stay":
    carried(office, id, harbor)
off(office)
on(home)
until(35, lambda: len(home.inbox()) == 3)
verdict(len(home.inbox()) == 3, f"the home got {len(home.inbox()) - 1} of the 2 carried messages")
