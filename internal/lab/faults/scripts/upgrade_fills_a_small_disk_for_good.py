"""U5 and NA19 (an upgrade keeps conversations, and moves them into the store), U4, and promise 6.

1. On 0.6, a home has a disk of 128 MiB, of which other files take most. Its page has read 150 photos, which take 11.5 MiB, and its inbox is empty.
   8 MiB are free. The status has no warning, and a photo comes and goes.
2. The node is stopped in good order, upgraded and started.
3. A friend sends it 20 photos (1.2 MB), and it sends the friend one.

Right: within 70 s the photos are taken, and the page has all that it had. The owner has not had to erase anything.
FAULT_CASE=stuck first runs 0.7, until its import has filled the disk. FAULT_CONTROL=1 leaves 30 MiB free.
"""
import os
import time

from handrig import VOLTMESH, befriend, private_namespaces, until, verdict

private_namespaces()
from keep7_rig import Home, book, covered, free_mib, old, read_and_empty, warnings, whole
from strain_rig import CASE, CONTROL, api, ext4, need, offer, stop, up

PHOTOS, FREE_MIB = 150, 30 if CONTROL else 8
home, friend = Home("home", old()), Home("friend", old())
befriend(home, friend)
data = ext4(home, 128)
up(home, friend)
need(api(home, "PUT", "/v1/conversations")[0] == 200, "the conversations start")
read_and_empty(friend, home, [os.urandom(60_000) for _ in range(PHOTOS)], 30)
covered(home)
time.sleep(8)
(data / "other-files").write_bytes(bytes(int((free_mib(data) - FREE_MIB) * 2**20)))
letter = offer(friend, "home", os.urandom(60_000))
need(until(30, lambda: friend.state(letter) == "delivered") is not None and not warnings(home), f"mail flows on 0.6, with no warning: {warnings(home)}")
need(api(home, "POST", "/v1/send/friend", os.urandom(60_000))[0] == 202, "0.6 sends a photo")
time.sleep(2)
had, room = {e["id"] for e in book(home)[0] if e["kind"] == "received"}, free_mib(data)
stop(home)
if CASE == "stuck":
    home.use(old("FAULT_OLD7"))
    home.start()
    need(until(40, lambda: book(home)[1].get("trouble")) is not None, "the import of 0.7 runs out of room")
    stop(home)
home.use(VOLTMESH)
home.start()
need(whole(home), "the node opens")
time.sleep(10)
letters = [offer(friend, "home", os.urandom(60_000)) for _ in range(20)]
until(60, lambda: friend.state(letters[-1]) == "delivered")
came = sum(friend.state(letter) == "delivered" for letter in letters)
code = api(home, "POST", "/v1/send/friend", os.urandom(60_000))[0]
entries, page = book(home)
shown = had & {e.get("id") for e in entries or []}
print("the page says:", page.get("trouble"))
verdict(code == 202 and came == 20 and shown == had,
        f"{room} MiB were free, and now {free_mib(data)}. The page has {len(shown)} of its {len(had)} photos, {came} of 20 new ones have arrived, "
        f"the home's own offer gets {code}, and the warnings are {warnings(home)}")
