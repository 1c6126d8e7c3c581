"""P8, docs/store.md (Erasing): an erased conversation leaves the disk.

The owner reads a letter on the page, removes the conversation, and then empties the inbox, which the page never does by itself.
FAULT_CASE=upgrade empties and removes on 9ca07a8 (FAULT_OLD5), and then upgrades.

Right: 40 s later the text is in no file of the node's folder. FAULT_CONTROL=1 empties the inbox first.
"""
import os
import subprocess
import time

from handrig import VOLTMESH, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CASE, CONTROL, need, off, on, up
from people_rig import api, deliver, inbox, pair, read_on_the_page

TEXT = "your test was positive"
home, shelter = pair()
if old := CASE == "upgrade" and not CONTROL:
    shelter.program = [os.environ["FAULT_OLD5"] + "/voltmesh"]
up(home, shelter)
need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "the conversations start")
deliver(home, "shelter", [TEXT.encode()])
time.sleep(2)
read_on_the_page(shelter)
steps = [("DELETE", "/v1/conversations/home"), ("POST", "/v1/inbox/ack-read")]
for method, path in reversed(steps) if CONTROL or old else steps:
    need(api(shelter, method, path)[0] == 200, path)
    time.sleep(4)
need(not inbox(shelter)[0], "the inbox is empty")
if old:
    off(shelter)
    shelter.program = [VOLTMESH]
    on(shelter)
gone = until(40, lambda: not subprocess.run(["grep", "-rlF", TEXT, shelter.dir], capture_output=True).stdout) is not None
verdict(gone, f"the text is {'in no file of' if gone else 'still in the clear in'} the node's folder")
