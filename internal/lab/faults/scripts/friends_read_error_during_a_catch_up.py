"""K3, D17: what was confirmed lasts as long as one disk that holds it. docs/store.md: records that can be read again count as turned up late.

A home has 40 unread letters of 8 kB, and is covered. It loses its disk, and catches up over 64 kbit/s. After 15 s the friend's files with its copies
give EIO (by strace), until 5 s after the home has opened. Its reader acknowledges the letters that it has by then.

Right: the home has all 40 again. FAULT_CONTROL=1 acknowledges nothing.
"""
import os
import subprocess
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import off
from disks_rig import deliver
from history_rig import town
from plain_rig import CONTROL, covered, lose_disk, mail, up, within

home, hub, clinic, wire = town()
up(home, hub, clinic)
deliver(clinic, home, texts := [os.urandom(8000) for _ in range(40)])
covered(home)
wire.set(kbit_s=64)
lose_disk(home)
home.start()
time.sleep(15)
call = "pread64"
paths = [f"--trace-path={path}" for path in (hub.dir / "data/store-2.db").glob("home.*")]
strace = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(hub.process.pid), *paths, "-e", f"trace={call}", "-e", f"inject={call}:error=EIO"])
within(90, lambda: mail(home).get("caught_up"), "the home opens")
print("it opens with", len(home.inbox()), CONTROL or home.ack())
time.sleep(5)
strace.terminate()
strace.wait()
wire.set(kbit_s=5000)
right = until(30, lambda: sorted(home.inbox()) == sorted(texts)) is not None
had = len(home.inbox())
if not right:
    off(home, hub)
    home.start()
    hub.start()
    until(20, lambda: len(home.inbox()) == 40)
verdict(right, f"the home has {had} of 40, and {len(home.inbox())} after a restart of both")
