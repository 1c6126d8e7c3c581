"""I6, I20: an accepted alert goes to each name until its deadline. The guide: the node refuses a corrected list whose name the old alert has failed.

Steps: the office, on 64 kbit/s, sends "evacuate" to a list with `home`, which is off. It corrects the list with a long one that lacks `home`, and cancels
the old alert while that is being stored. It then sees that `home` was dropped by mistake, and sends it the same text with the same key. `home` comes on.
Right: `home` gets the alert, or that last list is refused.
FAULT_CASE=restart: the office restarts in order 3 s after the cancel, and the last list comes after that.
FAULT_CONTROL=1: the cancel is made once the long list has been accepted.
"""
import os
import threading
import time

from handrig import Node, Wire, befriend, private_namespaces, until, verdict
from warnings_rig import absent, alert, need, recipients, try_alert

private_namespaces()
hub, office, home = Node("hub"), Node("office"), Node("home")
wire = Wire(office, hub, kbit_s=64)
befriend(hub, home)
hub.start(), office.start()
need(until(40, office.ready) is not None, "the office settles")
old = alert(office, ["hub", "home"], b"evacuate", "deadline=1h", "k")
time.sleep(1)
new = threading.Thread(target=lambda: print("long list:", try_alert(office, absent(12000), b"evacuate", "deadline=1h", "k")[0]), daemon=True)
new.start()
new.join(None if os.environ.get("FAULT_CONTROL") else 2)
threading.Thread(target=lambda: print("cancel:", str(office.call(f"/v1/alerts/{old}/cancel", b"", timeout=99))[:150]), daemon=True).start()
time.sleep(3)
if os.environ.get("FAULT_CASE") == "restart":
    office.process.terminate(), office.process.wait(), office.start()
    need(until(60, office.ready) is not None, "the office is back")
    time.sleep(10)
    print("the old alert says cancelled:", office.call(f"/v1/alerts/{old}")[1].get("cancelled"))
for _ in range(60):
    code, last = try_alert(office, ["home"], b"evacuate", "deadline=1h", "k")
    if code not in (429, 503):
        break
    time.sleep(1)
if code != 202:
    verdict(code == 400, f"the last list got {code} {last}")
home.start()
until(45, home.inbox)
verdict(home.inbox() == [b"evacuate"], f"the last list got 202, and says {recipients(office, last['id'])}; home is linked: {home.links()}, and has {home.inbox()}")
