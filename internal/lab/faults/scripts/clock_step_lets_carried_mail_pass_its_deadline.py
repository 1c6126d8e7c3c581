"""T7: "Deadlines do not follow steps of the time of day while the node runs." X19 and X40 excuse only a clock that is set while off, or a dishonest courier.

A letter with a deadline of 25 s is given to a courier, and its sender is switched off. The destination runs all along, cut off, and its time of day is set
back by 30 minutes. 30 s after the deadline its link to the courier returns. The courier is honest, stayed on, and gives the true age.

Right: the letter is not taken. FAULT_CONTROL=1 leaves the clock alone. It holds at 9ca07a8.
"""
import time

from handrig import Node, Wire, befriend, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CONTROL, carried, deliver, need, off, offer, up
from guards_rig import set_time_of_day

home, harbor, clinic = Node("home"), Node("harbor"), Node("clinic")
befriend(home, harbor)
wire = Wire(harbor, clinic)
up(home, harbor, clinic)
deliver(home, clinic, b"hello")
wire.set(cut=True)
began, id = time.monotonic(), offer(home, clinic, b"open the gate now", "25s")
carried(home, id, harbor)
off(home)
if not CONTROL:
    set_time_of_day(clinic, -1800)
time.sleep(began + 55 - time.monotonic())
wire.set(cut=False)
need(until(40, lambda: clinic.links()["harbor"]), "the link returns")
came = until(35, lambda: b"open the gate now" in clinic.inbox()) is not None
verdict(not came, f"a letter with a deadline of 25 s arrived at the age of {clinic.read[-1]['age_s']} s" if came else "the overdue letter was not taken")
