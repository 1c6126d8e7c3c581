"""B6, T4, T5: mail flows within 30 s over a path that is up.

A farm has one link of 10 kbit/s, whose rate is set. Two people there each have a photo of 60 kB, and the clinic sends the farm an urgent word every 10 s.
Default: both have received and read it, and their pages free it (ack-read) at the same time.
FAULT_CASE=send: both send it from their pages.

Right: each word can be read within 30 s. FAULT_CONTROL=1: only one person does so.
"""
import os
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CASE, CONTROL, need, up
from disks_rig import beside
from people_rig import api, book, read_on_the_page

farm, clinic = Node("farm"), Node("clinic")
Wire(farm, clinic, "--kbit-s", 10, kbit_s=10)
up(farm, clinic)
people = {name: farm.cli("person", "add", name).split()[0] for name in (["ana"] if CONTROL else ["ana", "ben"])}
for name, token in people.items():
    api(farm, "PUT", "/v1/conversations", token=token)
    if not CASE:
        until(200, lambda: api(clinic, "POST", f"/v1/send/{name}@farm", os.urandom(60000), timeout=300)[0] == 202)
        need(until(200, lambda: book(farm, token)[0]), "the photo arrives")
        read_on_the_page(farm, token)
time.sleep(10)
start, sent, read = time.monotonic(), {}, {}


def act(token):
    path, body = ("/v1/conversations/clinic", os.urandom(60000)) if CASE else ("/v1/inbox/ack-read", b"")
    while (code := api(farm, "POST", path, body, token, timeout=300)[0]) == 429:
        time.sleep(1)
    print(path, "got", code, f"after {time.monotonic() - start:.0f} s")


pages = [beside(act, token) for token in people.values()]
beside(lambda: until(500, lambda: [read.setdefault(word, time.monotonic()) for word in farm.inbox()] and False))
while len(sent) < 3 or any(page.is_alive() for page in pages):
    time.sleep(10 if sent else 2)
    word = b"help %d" % len(sent)
    sent[word] = time.monotonic()
    beside(api, clinic, "POST", "/v1/send/farm?urgent=true", word)
until(90, lambda: len(read) == len(sent))
waits = [round(read.get(word, time.monotonic()) - at) for word, at in sent.items()]
verdict(max(waits) <= 30, f"the words took {waits} s")
