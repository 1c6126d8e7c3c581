"""B6, K12, and the changelog of 0.8: slow reads "no longer freeze a node". A page shows the unread mail.

A hub keeps conversations, and has 32 unread photos. It is restarted. Later its disk takes 0.1 s for
each read (READ_MS), as a stick does once the system's cache has lost those files. Somebody opens the page, which reads until `more` is false.

Right: the page has all 32 within 30 s. Reading each once takes about 13 s. FAULT_CONTROL=1: the disk is quick.
"""
import os
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from strain7_rig import SlowDisk, timed
from strain_rig import CONTROL, api, mail, need, send_all, stop, up

hub, home = Node("hub"), Node("home")
befriend(hub, home)
up(hub, home)
need(api(hub, "PUT", "/v1/conversations")[0] == 200, "conversations are kept")
send_all(home, [("hub", os.urandom(60_000)) for _ in range(32)])
need(until(60, lambda: not mail(home)["pending"]), "the mail arrives")
stop(hub)
up(hub)
time.sleep(3)
if not CONTROL:
    SlowDisk(hub, int(os.environ.get("READ_MS", 100)), "pread64")
began, page, got, calls = time.monotonic(), {"cursor": "", "more": True}, 0, []
while page.get("more") and time.monotonic() - began < 60:
    took, (code, page) = timed(api, hub, "GET", "/v1/conversations?after=" + page["cursor"])
    need(code == 200, f"the page got {page}")
    got += sum(e["kind"] == "received" for e in page["entries"])
    calls.append(took)
took = time.monotonic() - began
verdict(got == 32 and took <= 30, f"after {took:.0f} s and {len(calls)} calls the page has {got} of 32 letters, and the longest call took {max(calls)} s")
