"""docs/page.md: an upgrade keeps what a page had.

On 0c78beb7, a shelter with a disk of 16 MiB has read 10,300 short texts, and emptied its inbox. They nearly fill the eighth of the disk
that pages have, and this release counts a line as a few bytes more. The node is stopped in good order and upgraded.

Right: every text is still in the conversations. FAULT_CONTROL=1 restarts 0c78beb7 instead.
"""
import os

from handrig import VOLTMESH, private_namespaces, until, verdict

private_namespaces()
from disks_rig import tmpfs
from people_rig import book, pair, read_on_the_page
from strain_rig import CONTROL, api, mail, need, send_all, stop, up

COUNT = 10_300
home, shelter = pair()
tmpfs(shelter, 16)
shelter.program = [os.environ["FAULT_OLD6"] + "/voltmesh"]
up(home, shelter)
need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "the conversations start")


def shown() -> int:
    return sum(e["kind"] == "received" for e in book(shelter)[0])


for first in range(0, COUNT, 2000):
    texts = [("shelter", b"level %06d" % n) for n in range(first, min(COUNT, first + 2000))]
    send_all(home, texts)
    need(until(60, lambda: api(shelter, "GET", "/v1/conversations")[1].get("unread") == len(texts)), "the page shows them")
    read_on_the_page(shelter)
    need(api(shelter, "POST", "/v1/inbox/ack-read", b"")[0] == 200, "the inbox is emptied")
need(until(30, lambda: mail(shelter).get("covered")), "they have their copies")
need(shown() == COUNT, "0c78beb7 keeps them all")
stop(shelter)
if not CONTROL:
    shelter.program = [VOLTMESH]
up(shelter)
need(until(60, lambda: api(shelter, "GET", "/v1/conversations")[0] == 200 and mail(shelter).get("covered")), "the page opens")
verdict(shown() == COUNT, f"the page has {shown()} of {COUNT} texts")
