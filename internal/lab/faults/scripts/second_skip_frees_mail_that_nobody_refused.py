"""docs/forwarding.md: the node "retries until the server takes each", and `inbox --reader NAME --ack` skips "the one message that a server refuses".

A webhook has refused one message for half a minute. The owner skips it. Five seconds later the status still says that the forward fails, so she skips again.

Right: the webhook gets the good message that waited behind the first.
FAULT_CONTROL=1 looks at the status after 25 s.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from people_rig import CONTROL, Hook, deliver, inbox, pair, run, set_forwards, up

home, shelter = pair()
hook = Hook()
hook.status = 413
set_forwards(shelter, {"name": "pager", "webhook": hook.url()})
up(home, shelter)
deliver(home, "shelter", [b"x" * 60000, b"need insulin"])
time.sleep(35)
run(shelter, "inbox", "--reader", "pager", "--ack")
hook.status = 200
time.sleep(25 if CONTROL else 5)
warned = [w["text"] for w in shelter.status()["warnings"] if w["code"] == "forward_failing"]
second = run(shelter, "inbox", "--reader", "pager", "--ack") if warned else None
until(25, lambda: hook.taken)
verdict(bool(hook.taken), f"the status said {warned}; the second skip gave {second}; the webhook has {len(hook.taken)}, and the inbox {len(inbox(shelter)[0])}")
