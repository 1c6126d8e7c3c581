"""FW1: a client that asks since the last id that it got misses nothing, also across a restart.

A shelter has a near friend, and a far one with a round trip of 2 s. Bob at the shelter writes to Ana, and a moment later the near friend does.
Her phone gets the second letter, and then sleeps while the first is shown and the node restarts.

Right: her phone gets both. FAULT_CONTROL=1 leaves the restart out.
"""
import json
import threading
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from people_rig import CONTROL, inbox, need, offer, pair, raw, up

home, shelter = pair()
far = Node("far")
Wire(shelter, far, delay=1)
up(home, shelter, far)
ana, bob = (shelter.cli("person", "add", name) for name in ("ana", "bob"))
home.cli("send", "bob@shelter", "hello", "--wait")
time.sleep(5)
rang: list[dict[str, str]] = []


def poll() -> bool:
    since = rang[-1]["id"] if rang else "all"
    rang.extend(json.loads(line) for line in raw(shelter, "GET", f"/mail/json?poll=1&since={since}", token=ana)[1].splitlines())
    return bool(rang)


threading.Thread(target=offer, args=(shelter, "ana@shelter", b"bob", "", bob)).start()
time.sleep(0.05)
threading.Thread(target=offer, args=(home, "ana@shelter", b"home")).start()
until(10, poll)
need([n["message"] for n in rang] == ["home"], "the second letter overtakes the first")
need(until(20, lambda: len(inbox(shelter, token=ana)[0]) == 2) is not None, "both are in her inbox")
if not CONTROL:
    shelter.kill()
    up(shelter)
    time.sleep(10)
poll()
verdict(any(n["message"] == "bob" for n in rang), f"her phone got {[n['message'] for n in rang]}")
