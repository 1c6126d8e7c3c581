#!/usr/bin/env python3
"""A2 (a copy at friends that answer and have room), T2 and B6 (30 s after a fault), K11 (the node resumes once it can write).

Twelve homes have one friend, a hub whose disk takes 2 s for a sync (SYNC_MS). Each writes to its neighbour about every 6 s (GAP_S).
The hub's disk stalls once, for 17 s, and then works as before.

Right: letters that are offered 45 to 75 s after the stall have two copies, and most are `delivered` 45 s later.
FAULT_CONTROL=1: the disk is as slow, and does not stall.
FAULT_CASE=busy: there is no stall, each home writes every 2 s, and all those letters must be `delivered`. Its control has a quick disk.
"""
import atexit
import os
import random
import subprocess
import threading
import time

from disks_rig import CONTROL, beside, ext4, need, offer, up
from handrig import Node, befriend, private_namespaces, sh, verdict

private_namespaces()
BUSY = os.environ.get("FAULT_CASE") == "busy"
hub, homes = Node("hub"), [Node(f"home-{i}") for i in range(12)]
for home in homes:
    befriend(hub, home)
disk = ext4(hub, 96)
up(hub, *homes)
slow = f"inject=fsync,fdatasync:delay_enter={os.environ.get('SYNC_MS', '1' if BUSY and CONTROL else '2000')}ms"
tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(hub.process.pid), "-e", "trace=fsync,fdatasync", "-e", slow])
atexit.register(tracer.kill)
accepted, over = [], threading.Event()


def write(home: Node, to: Node) -> None:
    began = time.monotonic()
    status, answer = offer(home, to, b"all well")
    if status == 202:
        accepted.append((began, home, answer))


def load() -> None:
    while not over.wait(random.expovariate(len(homes) / float(os.environ.get("GAP_S", "2" if BUSY else "6")))):
        i = random.randrange(len(homes))
        beside(write, homes[i], homes[i - 1])


beside(load)
time.sleep(10)
if not CONTROL and not BUSY:
    sh("fsfreeze", "-f", disk)
time.sleep(17)
if not CONTROL and not BUSY:
    sh("fsfreeze", "-u", disk)
ended = time.monotonic()
time.sleep(120)
later = [(answer["copies"], home.state(answer["id"]), answer["id"]) for at, home, answer in list(accepted) if 45 < at - ended < 75]
over.set()
need(bool(later), "mail is accepted")
alone, waiting = sum(copies < 2 for copies, _, _ in later), sum(state != "delivered" for _, state, _ in later)
for home in homes:
    home.inbox()
missing = {id for _, _, id in later} - {m["id"] for home in homes for m in home.read}
reasons = [rows[0].get("waiting_for") for home in homes if (rows := home.call("/v1/outbox")[1].get("messages"))]
verdict(not alone and waiting <= (0 if BUSY else len(later) // 2),
        f"of {len(later)} later letters, {alone} have no copy, {waiting} are not delivered, and {len(missing)} have not arrived; the oldest wait for {reasons}")
