"""A7, P4: a restart "may cost time, but never a right answer". No disk is lost.

A shelter's friend goes off, it sends a letter, and it restarts. The friend returns, the owner starts the conversations, and all is copied.
Later the shelter restarts in good order, before its friend.

Right: every 200 for the conversations says that they are kept, and has entries. With FAULT_CONTROL=1 it sends nothing while alone.
"""
import time

from handrig import private_namespaces, verdict

private_namespaces()
from couriers_rig import CONTROL, need, off, on, up
from people_rig import api, book, deliver, offer, pair
from plain_rig import covered

home, shelter = pair()
up(home, shelter)
deliver(home, "shelter", [b"hello"])
time.sleep(2)
covered(shelter)
if not CONTROL:
    off(home)
offer(shelter, "home", b"are you there")
time.sleep(2)
off(shelter)
on(shelter, *([] if CONTROL else [home]))
need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "the conversations start")
deliver(home, "shelter", [b"again"])
covered(shelter)
time.sleep(25)
before = len(book(shelter)[0])
off(shelter)
off(home)
shelter.start()
start, wrong = time.monotonic(), []
while (age := time.monotonic() - start) < 14:
    code, page = api(shelter, "GET", "/v1/conversations")
    if code == 200 and not (page["kept"] and page["entries"]):
        wrong.append(round(age, 1))
    time.sleep(0.2)
verdict(not wrong, f"{len(wrong)} answers showed no conversations, until {max(wrong, default=0)} s after the start; {len(book(shelter)[0])} of {before} entries are back")
