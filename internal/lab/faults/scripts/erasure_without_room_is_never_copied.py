"""A11, P8: an erasure "survives a lost disk once `covered` is true", and "erased conversations stay erased, also after a lost disk".

The owner reads five letters on the page, and removes that conversation while there is no room: 200. Room comes back, more mail is delivered and copied,
and 30 s later the status says `covered`, with no warning. The node then loses data/, catches up, and the owner presses Start.

Right: the conversation stays erased. FAULT_CASE=own (the default) fills the node's disk, and FAULT_CASE=friend its friend's. FAULT_CONTROL=1 fills none.
"""
import os
import subprocess
import time

from handrig import private_namespaces, sh, tmp, until, verdict

private_namespaces()
from couriers_rig import wipe
from people_rig import CONTROL, api, book, deliver, need, pair, read_on_the_page, up

home, shelter = pair()
image, data = tmp() / "disk.img", (home if os.environ.get("FAULT_CASE") == "friend" else shelter).dir / "data"
sh("truncate", "-s", "128M", image)
sh("mkfs.ext4", "-q", "-m", 0, image)
data.mkdir(exist_ok=True)
sh("mount", "-o", "loop", image, data)
up(home, shelter)
need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "Start")
ids = deliver(home, "shelter", [b"secret %d" % i for i in range(5)])


def shown() -> int:
    return sum(e["kind"] == "received" and e["id"] in ids for e in book(shelter)[0])


need(until(10, lambda: shown() == 5), "the page has them")
read_on_the_page(shelter)
if not CONTROL:
    room = os.statvfs(data)
    sh("fallocate", "-l", room.f_bavail * room.f_frsize - 100_000, data / "filler")
time.sleep(3)
shelter.send(home, b"any write shows the nodes what room there is")
time.sleep(5)
code, _ = api(shelter, "DELETE", "/v1/conversations/home")
if code != 200:
    verdict(shown() == 5, f"the erasure was refused with {code}")
need(shown() == 0, "the conversation is erased")
(data / "filler").unlink(missing_ok=True)
time.sleep(12)
deliver(home, "shelter", [b"later"])
deliver(shelter, "home", [b"later"])
time.sleep(30)
need(until(60, lambda: shelter.status()["mail"]["covered"] and not shelter.status()["warnings"]), "covered")
wipe(shelter)
shelter.start()
need(until(60, shelter.ready), "the catch-up")
need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "Start")
time.sleep(4)
back = shown()
shelter.kill()
home.kill()
subprocess.run(["umount", data])
verdict(back == 0, f"the erasure got 200, and the status said covered; after one lost disk {back} of 5 erased letters are on the page again")
