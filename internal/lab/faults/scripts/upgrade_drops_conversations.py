#!/usr/bin/env python3
"""The first start after an upgrade erases read messages that 9ca07a8 kept within its stated limit, and that nothing else has.

On 9ca07a8, a shelter with an 80 MiB disk has twelve people. Its own page has read 560 reports of 10 kB (7 of its 8 MiB), and each
person's 15. All have emptied their inboxes. The node is stopped in good order and upgraded.
Promises: U5 (an upgrade keeps conversations), P11, A8. Right: every message is still in the conversations.
FAULT_CONTROL=1 restarts 9ca07a8 instead.
"""
import os
import time

from couriers_rig import CONTROL, chain, need, off, on, up
from disks_rig import ext4
from handrig import VOLTMESH, private_namespaces, sh, until, verdict
from people_rig import api, book, deliver, inbox, read_on_the_page

private_namespaces()
OLD = os.environ["FAULT_OLD5"] + "/voltmesh"
home, shelter = chain("home", "shelter")
ext4(shelter, 80)
home.program, shelter.program = [OLD], [OLD]
up(home, shelter)
tokens = [""] + [sh(OLD, "person", "add", f"p{n}", "--dir", shelter.dir).split()[-1] for n in range(1, 13)]


def shown(token: str) -> set[str]:
    return {e["id"] for e in book(shelter, token)[0] if e["kind"] == "received"}


for n, token in enumerate(tokens):
    need(api(shelter, "PUT", "/v1/conversations", b"", token)[0] == 200, "Start")
    ids = deliver(home, f"p{n}@shelter" if n else "shelter", [b"report " * 1400] * (15 if n else 560))
    need(until(90, lambda: time.sleep(1) or shown(token) >= set(ids)), "the page shows them")
    read_on_the_page(shelter, token)
    need(api(shelter, "POST", "/v1/inbox/ack-read", b"", token)[0] == 200 and not inbox(shelter, token=token)[0], "the inbox is emptied")
before = [len(shown(token)) for token in tokens]
off(shelter)
if not CONTROL:
    shelter.program = [VOLTMESH]
on(shelter)
time.sleep(12)
after = [len(shown(token)) for token in tokens]
disk = os.statvfs(shelter.dir / "data")
verdict(before == after, f"messages on each page before: {before}, after: {after}; {disk.f_bavail * disk.f_frsize >> 20} of {disk.f_blocks * disk.f_frsize >> 20} MiB are free")
