"""docs/store.md, Erasing: "After a person is removed or a conversation is erased, the node takes the texts out of its own segments. That usually takes seconds."

No fault. The owner erases a conversation. Later ten letters come, are read, and the inbox is emptied. The owner erases that conversation too.
With FAULT_CASE=person the ten letters are ana's, and she is removed.

Right: within a minute no file of the node has their text. FAULT_CONTROL=1 leaves out the first erasure.
"""
import os
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from people_rig import CONTROL, api, book, deliver, need, pair, read_on_the_page, up

home, shelter = pair()
up(home, shelter)
person, SECRET = os.environ.get("FAULT_CASE") == "person", b"her new address is 4 Gull Lane"


def on_disk() -> int:
    return sum(p.read_bytes().count(SECRET) for p in shelter.dir.rglob("_own*"))


need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "Start")
shelter.cli("person", "add", "ana")
deliver(home, "shelter", [b"hello"])
need(until(10, lambda: book(shelter)[0]) is not None, "the page has it")
read_on_the_page(shelter)
if not CONTROL:
    need(api(shelter, "DELETE", "/v1/conversations/home")[0] == 200, "the first erasure")
time.sleep(5)
deliver(home, "ana@shelter" if person else "shelter", [SECRET + b" %d" % i for i in range(10)])
time.sleep(2)
read_on_the_page(shelter)
need(api(shelter, "POST", "/v1/inbox/ack-read")[0] == 200, "Empty the inbox")
time.sleep(10)
need(on_disk() >= 10, "the log has the texts")
if person:
    shelter.cli("person", "remove", "ana")
else:
    need(api(shelter, "DELETE", "/v1/conversations/home")[0] == 200, "the second erasure")
took = until(60, lambda: not on_disk())
verdict(took is not None, f"the texts were gone after {took} s" if took is not None else
        f"60 s after the erasure the log has the text {on_disk()} times; unread: {shelter.status()['mail']['unread']}")
