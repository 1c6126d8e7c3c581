#!/usr/bin/env python3
"""A new node whose friend is off answers no offer at all.

A node is set up, and its folder is copied to the machine that is to run it (a reboot before the first run does the same). Its only friend is off.
A client offers a letter with a deadline of 1 h, gets no answer in 45 s, and hangs up. Later the friend comes on.
Promises: A3 (with no friend answering, offers get 202 and copies: 1), T8, O15 (or else a 503 that says why).
Right: the offer is answered within 45 s. FAULT_CONTROL=1 copies no folder.
"""
import shutil
import time

from couriers_rig import CONTROL, chain, need, on
from handrig import private_namespaces, tmp, until, verdict

private_namespaces()
home, harbor = chain("home", "harbor")
if not CONTROL:
    shutil.copytree(home.dir, tmp() / "copy")
    shutil.rmtree(home.dir)
    (tmp() / "copy").rename(home.dir)
home.start()
need(until(20, home.status), "the API is up")
time.sleep(15)
read = home.call("/v1/inbox", timeout=5)
began = time.monotonic()
code, answer = home.call("/v1/send/harbor?deadline=1h", b"meet me now", timeout=45)
on(harbor)
until(15, harbor.inbox)
got = [(m["id"], m["age_s"]) for m in harbor.read]
verdict(code != 0, f"inbox: {read}\noffer: {code or 'no answer in 45 s'} {answer}; {time.monotonic() - began:.0f} s later harbor has (id, age_s): {got}")
