"""B6, T4, T5: mail flows within 30 s over a path that is up.

A farm has one link of 10 kbit/s, whose rate is set. It sends a photo of 60 kB from its page. The clinic sends it an urgent word every 10 s.
FAULT_CASE=restart: the photo goes by /v1/send, and the clinic is restarted 10 s later.

Right: each word can be read within 30 s. FAULT_CONTROL=1: the photo goes by /v1/send, and nobody restarts.
"""
import os
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CASE, CONTROL, off, on, up
from disks_rig import beside
from people_rig import api

farm, clinic = Node("farm"), Node("clinic")
Wire(farm, clinic, "--kbit-s", 10, kbit_s=10)
up(farm, clinic)
api(farm, "PUT", "/v1/conversations")
time.sleep(10)
photo, start, sent, read = os.urandom(60000), time.monotonic(), {}, {}
beside(lambda: print("the photo got", api(farm, "POST", "/v1/send/clinic" if CONTROL or CASE else "/v1/conversations/clinic", photo, timeout=300)[0], f"after {time.monotonic() - start:.0f} s"))
if CASE == "restart" and not CONTROL:
    time.sleep(10)
    off(clinic)
    on(clinic)
beside(lambda: until(400, lambda: [read.setdefault(word, time.monotonic()) for word in farm.inbox()] and False))
for i in range(12):
    time.sleep(10 if i else 2)
    sent[b"help %d" % i] = time.monotonic()
    beside(api, clinic, "POST", "/v1/send/farm?urgent=true", b"help %d" % i)
until(90, lambda: len(read) == 12)
waits = [round(read.get(word, time.monotonic()) - at) for word, at in sent.items()]
verdict(max(waits) <= 30, f"the words took {waits} s")
