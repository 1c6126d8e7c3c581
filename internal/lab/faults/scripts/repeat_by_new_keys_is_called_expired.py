"""Promise 3, and docs/mail.md "New keys": if the new machine repeats a message with the same key, the destination "calls it delivered".
`expired` means "It never arrived and never will".

home sends an order with a key, and the clinic reads it. home's keys are replaced. The clinic is off for some seconds.
The new machine repeats the order with the same key, and cancels it (FAULT_CASE=deadline: its deadline passes). The clinic returns.

Right: the repeat ends as `delivered`, or as `unknown` where an end ran 0c78beb7. FAULT_CONTROL=1 gives home an empty disk instead of new keys, and it ends as `delivered`.
FAULT_CASE=old has the clinic run 0c78beb7 (FAULT_OLD6), `upgraded` has it run that only for the first try, and `old_sender` has the new machine run it.
FAULT_CASE=unrelated is `upgraded`, but the first order had another key. The second never arrived, so it ends as `expired`.
"""
import os
import shutil
import time

import handrig
from handrig import Node, befriend, private_namespaces, start, until, verdict

private_namespaces()
from guards_rig import CONTROL, need

home, hub, clinic = Node("home"), Node("hub"), Node("clinic")
befriend(home, hub)
befriend(hub, clinic)
CASE = os.environ.get("FAULT_CASE")
if CASE in ("old", "upgraded", "unrelated"):
    clinic.program = [os.environ["FAULT_OLD6"] + "/voltmesh"]
start(home, hub, clinic)
by_deadline = CASE == "deadline"


def order(node: Node, key: str = "order-41") -> str:
    code, answer = node.call("/v1/send/clinic?deadline=" + ("5s" if by_deadline else "1h"), b"send 40 units of insulin", key)
    need(code == 202, f"the order is accepted: {answer}")
    return str(answer["id"])


first = order(home, "order-40") if CASE == "unrelated" else order(home)
need(until(20, lambda: home.state(first) == "delivered") is not None and clinic.inbox(), "the clinic reads it")
home.kill()
if CONTROL:
    shutil.rmtree(home.dir / "data")
else:
    plain = handrig.sh
    handrig.sh = lambda *args: plain(*args, *["--replace"] * ("enroll" in args))
    home = Node("home")
    home.add(hub)
    if CASE == "old_sender":
        home.program = [os.environ["FAULT_OLD6"] + "/voltmesh"]
start(home)
clinic.kill()
repeat = order(home)
time.sleep(7) if by_deadline else home.call(f"/v1/sent/{repeat}/cancel", b"")
if CASE in ("upgraded", "unrelated"):
    clinic.program = [handrig.VOLTMESH]
start(clinic)
until(40, lambda: home.state(repeat) not in ("pending", "failed unconfirmed"))
right = "failed expired" if CASE == "unrelated" else "delivered" if CONTROL or CASE in (None, "", "deadline") else "failed unknown"
verdict(home.state(repeat) == right, f"the clinic has read {clinic.inbox()}, and the repeat of its key is: {home.state(repeat)}")
