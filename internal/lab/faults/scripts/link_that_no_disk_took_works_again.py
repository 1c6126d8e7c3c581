"""A link works once (docs/tokens.md, Links).

A node's disk refuses every write, and its friend is off. The owner makes a link, and her browser trades it for the token. The node restarts on the mended disk.
Somebody opens the same link from the browser's history.

Right: if the first browser got the token, the second gets 401.
FAULT_CONTROL=1: the disk is sound.
"""
import os
import subprocess
import time

from handrig import Node, befriend, private_namespaces, verdict
from strain_rig import CONTROL, api, need, up

private_namespaces()
home, friend = Node("home"), Node("friend")
befriend(home, friend)
up(home, friend)
time.sleep(2)
friend.kill()
ticket = home.cli("page").split("#token=")[1].split()[0]
if not CONTROL:
    calls = "pwrite64,?pwritev,?renameat,?renameat2,fsync,fdatasync"
    tracer = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-p", str(home.process.pid), "-e", f"trace={calls}", "-e", f"inject={calls}:error=EROFS"],
                              stderr=subprocess.PIPE, text=True)
    need("attached" in tracer.stderr.readline(), "strace attaches")
    time.sleep(1)
first, answer = api(home, "POST", "/v1/redeem", token=ticket, key="the-owners-browser-1234")
if first >= 500:
    verdict(True, f"the first browser got no token: {answer}")
need(first == 200, f"the first browser gets the token, and not {first}")
home.kill()
up(home, friend)
time.sleep(3)
second, _ = api(home, "POST", "/v1/redeem", token=ticket, key="somebody-elses-browser-2")
need(second in (200, 401), f"the second browser is answered, and not with {second}")
verdict(second == 401, f"the first browser got the token; after the restart a second one got {second}")
