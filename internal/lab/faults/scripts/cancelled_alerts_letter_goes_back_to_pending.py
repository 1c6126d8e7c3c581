"""D7: a message that has been shown as failed is not pending again.

An office's one link has a delay of 0.3 s. It sends 12 alerts to a home, and cancels each a little later than the last, around the time that the receipt comes.
Meanwhile another client asks for the alert, and then for its message by id.

Right: once the alert has shown the message as failed, /v1/sent never says pending.
FAULT_CONTROL=1 cancels the message by its own id.
"""
import threading
import time

from handrig import Node, Wire, befriend, private_namespaces, verdict

private_namespaces()
from clients_rig import CONTROL, start_alert, up
from warnings_rig import recipients

office, hub, home = Node("office"), Node("hub"), Node("home")
Wire(office, hub, delay=0.3)
befriend(hub, home)
up(office, hub, home)
back: set[int] = set()
for i in range(12):
    call = start_alert(office, ["home"], b"alert %d" % i)
    time.sleep(i * 0.12)
    while not (id := recipients(office, call)["home"].get("id")):
        time.sleep(0.01)
    cancel = threading.Thread(target=office.call, args=(f"/v1/sent/{id}/cancel" if CONTROL else f"/v1/alerts/{call}/cancel", b""))
    cancel.start()
    while cancel.is_alive():
        if recipients(office, call)["home"]["state"] == "failed" and office.state(id) == "pending":
            back.add(i)
        time.sleep(0.02)
verdict(not back, f"{len(back)} of 12 messages were failed in their alert, and then pending by id")
