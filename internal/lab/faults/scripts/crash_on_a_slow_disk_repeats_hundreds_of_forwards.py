"""FW8 (docs/forwarding.md): a restart repeats only the last few.

A webhook's server is down while 2,000 letters arrive. It comes back, and the node sends it the backlog. The node's disk takes 0.5 s for a
sync (SYNC_MS), as a busy card can. Three quarters through, the node is killed and started again.

Right: at most 50 letters come twice, as in orderly_stop_repeats_hundreds_of_forwards. FAULT_CONTROL=1: the disk is quick.
"""
import os

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from clients7_rig import CONTROL, Hook, add_settings, flood, mail, need, up
from strain7_rig import SlowDisk

home, shelter, hook = Node("home"), Node("shelter"), Hook()
befriend(home, shelter)
hook.status = lambda body: 503
add_settings(shelter, f'[[forward]]\nname = "pager"\nwebhook = "{hook.url}"')
up(home, shelter)
sent = len(flood(home, "shelter", [b"x"] * 2000))
need(until(60, lambda: not mail(home)["pending"]), "the letters are delivered")
if not CONTROL:
    SlowDisk(shelter, int(os.environ.get("SYNC_MS", 500)))
hook.status = lambda body: 200
need(until(120, lambda: len(hook.taken) >= sent * 3 // 4), "most of the backlog is sent")
shelter.kill()
up(shelter)
need(until(60, lambda: not mail(shelter)["unread"]), "the inbox empties")
verdict(len(hook.taken) - sent <= 50, f"{len(hook.taken) - sent} of {sent} letters came twice")
