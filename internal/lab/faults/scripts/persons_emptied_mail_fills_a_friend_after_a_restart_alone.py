#!/usr/bin/env python3
"""After a restart with its friend off, a shelter fills that friend with notes of a person's old photos. New mail stalls, and gets no copy.

Harbor has copies_mib = 4. Ana reads 120 photos on her page and empties her inbox, and the shelter is covered. Both nodes stop in good order, and
the shelter comes on 15 s before harbor. Later a photo is written each way, and then the shelter loses its disk.
Promises: O3, A2, A7, K3. Right: the shelter is covered again, and its waiting letters outlast the disk.
FAULT_CONTROL=1 leaves harbor on. FAULT_CASE=owner, which holds, uses the node's own page.
"""
import os
import time

from couriers_rig import CASE, CONTROL, chain, mail, need, off, on, setting, up, wipe
from handrig import private_namespaces, until, verdict
from people_rig import api, book, deliver, inbox, offer, read_on_the_page
from plain_rig import covered

private_namespaces()
home, harbor, shelter = chain("home", "harbor", "shelter")
setting(harbor, "copies_mib", "4")
up(home, harbor, shelter)
to, token = ("shelter", "") if CASE == "owner" else ("ana@shelter", shelter.cli("person", "add", "ana").split()[-1])
need(api(shelter, "PUT", "/v1/conversations", b"", token)[0] == 200, "Start")
for _ in range(24):
    ids = deliver(home, to, [os.urandom(60_000) for _ in range(5)], "deadline=1h&type=image/jpeg")
    need(until(30, lambda: {e.get("id") for e in book(shelter, token)[0]} >= set(ids)), "the page shows them")
    read_on_the_page(shelter, token)
    need(api(shelter, "POST", "/v1/inbox/ack-read", b"", token)[0] == 200 and not inbox(shelter, token=token)[0], "the inbox is emptied")
covered(shelter)
print("harbor holds", mail(harbor)["kept_bytes"])
off(shelter)
if not CONTROL:
    off(harbor)
on(shelter)
time.sleep(15)
alone = offer(shelter, "clinic", b"written alone")
if not CONTROL:
    on(harbor)
need(until(60, shelter.ready), "the link is back")
time.sleep(30)
photo = shelter.call("/v1/send/clinic?deadline=1h", os.urandom(60_000))[1]
id = offer(home, "shelter", os.urandom(60_000))
until(30, lambda: home.state(id) == "delivered")
whole = until(30, lambda: mail(shelter)["covered"]) is not None
print(f"harbor holds {mail(harbor)['kept_bytes']}; covered: {whole}; {[w['code'] for w in shelter.status()['warnings']]}; a photo to it is {home.state(id)}; one from it has copies: {photo['copies']}")
wipe(shelter)
on(shelter)
states = [shelter.state(alone), shelter.state(photo["id"])]
print(shelter.log.read_text().splitlines()[-3:])
verdict(whole and states == ["pending"] * 2, f"after a lost disk its two waiting letters are {states}")
