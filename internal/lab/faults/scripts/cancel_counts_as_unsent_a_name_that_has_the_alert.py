"""I9, L7: a cancel sends an alert to no further names, and its answer has the counts from before it. No fault; a slow uplink.

Steps: the office sends "evacuate" to a long list that wrongly has `wrong`, which is off and so unsent. It corrects the list as the guide says, and
cancels the old alert while the new list is still being stored. Five seconds later `wrong` comes on, and the office writes an ordinary letter to it.
Right: `wrong` does not get the alert, or the cancel's answer counts it as delivered or on its way.
FAULT_CONTROL=1: the cancel is made once the new list has been accepted.
"""
import os
import threading
import time

from handrig import Node, Wire, befriend, private_namespaces, until, verdict
from warnings_rig import absent, alert, need, recipients, try_alert

private_namespaces()
hub, office, wrong = Node("hub"), Node("office"), Node("wrong")
wire = Wire(office, hub)
befriend(hub, wrong)
hub.start(), office.start()
need(until(40, office.ready) is not None, "the office settles")
old = alert(office, absent(2000) + ["wrong"], b"evacuate", "deadline=1h", "k")
time.sleep(3)
need(recipients(office, old)["wrong"]["state"] == "unsent", "the name is unsent")
unsent = office.call(f"/v1/alerts/{old}")[1]["unsent"]
wire.set(kbit_s=64)
new = threading.Thread(target=lambda: print("new list:", try_alert(office, absent(int(os.environ.get("NAMES", 12000))), b"evacuate", "deadline=1h", "k")[0]))
new.start()
new.join(None if os.environ.get("FAULT_CONTROL") else 2)
said, began = [], time.monotonic()
cancel = threading.Thread(target=lambda: said.extend([*office.call(f"/v1/alerts/{old}/cancel", b"", timeout=200), round(time.monotonic() - began)]))
cancel.start()
time.sleep(5)
wrong.start()
need(until(90, lambda: office.send(wrong, b"hello")) is not None, "the letter is accepted")
cancel.join()
need(until(90, lambda: b"hello" in wrong.inbox()) is not None, "the letter arrives")
counts = {k: said[1].get(k) for k in ("delivered", "pending", "unsent", "failed", "code")}
verdict(b"evacuate" not in wrong.inbox() or said[0] != 200 or counts["unsent"] < unsent,
        f"the cancel got {said[0]} after {said[2]} s with {counts}; wrong has {wrong.inbox()}")
