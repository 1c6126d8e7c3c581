"""B6, K12, and the changelog of 0.8: "A large acknowledgement or slow reads no longer freeze a node".

A hub is the only way between two homes. Its page has 300 short texts that it has sent. After a restart its disk takes 0.4 s
for each read (READ_MS), as in slow_reads_freeze_a_hub. Somebody opens the page: the script makes the call of page/files/book.js,
with its patience of 40 s and its pause of 2 s. One second later a home writes to the other, and somebody asks for the hub's status.

Right: the letter arrives within 30 s, and the status is answered within 10 s. The page may take as long as its reads do.
FAULT_CONTROL=1: nobody opens the page. FAULT_CASE=export: the log is exported instead.
"""
import os
import time

from handrig import Node, befriend, private_namespaces, until, verdict
from strain7_rig import Line, SlowDisk, timed
from strain_rig import CASE, CONTROL, api, beside, need, offer, raw, stop, up

private_namespaces()
hub, east, west, east2, west2 = (Node(name) for name in ("hub", "east", "west", "east-2", "west-2"))
for a, b in ((hub, east), (hub, west), (east, east2), (west, west2)):  # so neither home needs the hub for its copies
    befriend(a, b)
up(hub, east, west, east2, west2)
line = Line(hub)
need(line("PUT", "/v1/conversations")[0] == 200, "the page is started")
for i in range(300):
    need(line("POST", "/v1/conversations/east", b"text %d" % i)[0] == 202, "a text is sent")
    time.sleep(0.01)
time.sleep(4)
stop(hub)
up(hub)
time.sleep(2)
SlowDisk(hub, int(os.environ.get("READ_MS", 400)), "pread64")
tries = []


def page():
    while not tries or tries[-1] != 200:
        tries.append(raw(hub, "GET", "/v1/export" if CASE == "export" else "/v1/conversations?after=&wait=25s", timeout=40)[0])
        time.sleep(2)


if not CONTROL:
    beside(page)
time.sleep(1)
status = []
asking = beside(lambda: status.append(timed(api, hub, "GET", "/v1/status", timeout=80)[0]))
began = time.monotonic()
offer(east, "west", b"need insulin")
arrived = until(int(os.environ.get("WAIT_S", 80)), west.inbox) is not None
took = time.monotonic() - began
asking.join()
verdict(arrived and took <= 30 and status[0] <= 10,
        f"the letter through the hub {'took' if arrived else 'had not come after'} {took:.1f} s, the hub's status took {status[0]} s, and the page's calls got {tries}")
