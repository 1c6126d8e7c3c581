"""K8, K3, D17: a friend that was given up stays a friend, and brings back what it still has if it returns.

A home has 40 unread letters of 8 kB, and is covered. It loses its disk, and catches up over 64 kbit/s. After 15 s its only friend is switched off,
and the owner gives it up. 10 s later it is back, unharmed.
FAULT_CASE=page: they are 100 texts that the home has sent from its page.

Right: the home has them all again. FAULT_CONTROL=1: the friend is off from the home's start on.
"""
import os
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import off
from disks_rig import deliver
from history_rig import api, shown, town, write
from plain_rig import CASE, CONTROL, covered, lose_disk, mail, said, up, within

home, hub, clinic, wire = town()
up(home, hub, clinic)
if CASE == "page":
    texts = write(home, clinic, 100, 2500)
else:
    deliver(clinic, home, texts := [os.urandom(8000) for _ in range(40)])
    covered(home)
wire.set(kbit_s=64)
lose_disk(home)
if CONTROL:
    off(hub)
home.start()
time.sleep(15)
off(hub)
within(60, lambda: time.sleep(1) or api(home, "POST", "/v1/friends/hub/give-up")[0] == 200, "the friend is given up")
within(60, lambda: mail(home).get("caught_up"), "the home opens")
time.sleep(10)
wire.set(kbit_s=5000)
hub.start()


def has() -> int:
    if CASE != "page":
        return len(set(home.inbox()))
    api(home, "PUT", "/v1/conversations")
    return len(shown(home)[0] or [])


right = until(45, lambda: has() == len(texts)) is not None
if not right:
    off(home)
    home.start()
    until(15, lambda: has() == len(texts))
verdict(right, f"the home has {has()} of {len(texts)}; covered: {mail(home).get('covered')}; the log says {[l[20:] for l in said(home, 'caught up')]}")
