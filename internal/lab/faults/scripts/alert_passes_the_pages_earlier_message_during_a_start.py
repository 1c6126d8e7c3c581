"""I14 (CHANGELOG.md, 0.7 Fixed): "An alert no longer passes an earlier offer to the same name that is still waiting for its 202."
help send: "each name gets it before any later mail of yours".

An office whose friend is 200 ms away is restarted. During that ordinary start, the page's call offers "all clear" to a home, and waits (T9).
300 ms later an alert "evacuate" to that home is started, and waits too. Both get 202. Five rounds.

Right: the home gets "all clear" and then "evacuate".
FAULT_CASE=later has the alert say "all clear" first, and a later /v1/send say "evacuate".
FAULT_CONTROL=1 makes both calls once the start is over.
"""
import json
import os
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from clients7_rig import CONTROL, api, need, stop, up
from clients_rig import answer, b64, request

office, home = Node("office"), Node("home")
Wire(office, home, delay=0.1)
up(office, home)
need(api(office, "PUT", "/v1/conversations")[0] == 200, "Start")
LATER, wrong = os.environ.get("FAULT_CASE") == "later", 0
alert = lambda text: request(office, "POST", "/v1/alerts", json.dumps({"list": "home", "body": b64(text)}).encode())
for n in range(5):
    stop(office)
    office.start()
    need(until(10, lambda: office.call("/healthz")[0] == 200), "the API is up")
    if CONTROL:
        need(until(30, office.ready), "the start is over")
    first = alert(b"all clear") if LATER else request(office, "POST", "/v1/conversations/home", b"all clear", f"page-{n}")
    time.sleep(0.3)
    second = request(office, "POST", "/v1/send/home", b"evacuate") if LATER else alert(b"evacuate")
    need((answer(first)[0], answer(second)[0]) == (202, 202), "both are accepted")
    need(until(40, lambda: len(home.inbox()) == 2 * n + 2), "both arrive")
    print(home.inbox()[-2:])
    wrong += home.inbox()[-2:] != [b"all clear", b"evacuate"]
verdict(not wrong, f"the later call passed the earlier one in {wrong} of 5 rounds")
