"""MEM2 (docs/install.md, Memory), U3: a router that version 0.7 has filled starts again, with its mail.

On 0.7, a node with one unread letter writes to 33,000 homes that never answer, which is more than killed a router of 32 MiB. To keep
this short it has twice that memory meanwhile. It then starts on this version as such a router. The script plays the kernel.

Right: it lives, shows the letter, and its mail reaches a friend.
"""
import os
import time

from handrig import Node, befriend, private_namespaces, until, verdict
from strain7_rig import Line, b64
from strain_rig import Router, need, offer, up

private_namespaces()
NAMES = 33_000
router, left, right = Node("router"), Node("left"), Node("right")
for a, b in ((router, left), (router, right), (left, right)):
    befriend(a, b)
newest, router.program = router.program, [os.environ["FAULT_OLD7"] + "/voltmesh"]
router.program = ["env", "GOMEMLIMIT=60MiB", *router.program]
up(router, left, right)
offer(left, "router", b"before")
need(until(30, lambda: router.call("/v1/inbox")[1].get("messages")), "the letter arrives")
line, taken, end = Line(router), 0, time.monotonic() + 300
while taken < NAMES:
    need(time.monotonic() < end, "the names are written to")
    batch = [{"to": f"home-{taken + k}", "body": b64(b"boil your water")} for k in range(250)]
    accepted = sum(r["status"] == 202 for r in line("POST", "/v1/batch?deadline=1s", {"messages": batch})[1].get("results", []))
    taken += accepted
    time.sleep(0 if accepted == len(batch) else 0.1)
time.sleep(2)
router.kill()
router.program = newest
kernel = Router(router)
router.start()
until(60, lambda: kernel.dead() or router.ready())
sent = until(60, lambda: kernel.dead() or router.call("/v1/send/right", b"after")[0] == 202)
arrived = until(30, lambda: kernel.dead() or right.inbox()) is not None and not kernel.dead()
time.sleep(5)
kept = not kernel.dead() and len(router.call("/v1/inbox")[1].get("messages", [])) == 1
verdict(arrived and kept, f"after {taken} names the router {'was killed' if kernel.dead() else 'lives'} with {kernel.take()} MiB; its letter was taken after {sent} s, arrived: {arrived}, kept: {kept}")
