"""K3, A7 and docs/page.md: friends' copies bring back "the newest 8 MiB of what the page emptied from the inbox", within a 64th of the disk for all pages together.

A shelter has a disk of 256 MiB, so about 3.5 MiB of such copies. The owner empties 2.7 MB of read texts from the inbox. Three people have 1 MB each that
they have not read, which takes none of that budget. The node restarts in an orderly way, and later loses data/.

Right: all 100 texts come back. FAULT_CONTROL=1 leaves out the restart.
"""
import time

from handrig import private_namespaces, sh, tmp, until, verdict

private_namespaces()
from couriers_rig import off, wipe
from people_rig import CONTROL, api, book, deliver, need, pair, read_on_the_page, up

home, shelter = pair()
image, data = tmp() / "disk.img", shelter.dir / "data"
sh("truncate", "-s", "256M", image)
sh("mkfs.ext4", "-q", "-m", 0, image)
data.mkdir(exist_ok=True)
sh("mount", "-o", "loop", image, data)
up(home, shelter)


def received(token: str = "") -> int:
    return sum(e["kind"] == "received" for e in book(shelter, token)[0])


tokens = {name: shelter.cli("person", "add", name).split()[0] for name in ("ana", "bo", "cy")}
for token in ["", *tokens.values()]:
    need(api(shelter, "PUT", "/v1/conversations", token=token)[0] == 200, "Start")
for name, token in tokens.items():
    deliver(home, name + "@shelter", [b"%05d" % i + b"y" * 60000 for i in range(13)], "deadline=1h&type=image/jpeg")
deliver(home, "shelter", [b"%05d" % i + b"x" * 20000 for i in range(100)])
need(until(20, lambda: received() == 100), "the owner's page has them")
read_on_the_page(shelter)
need(api(shelter, "POST", "/v1/inbox/ack-read")[0] == 200, "Empty the inbox")
if not CONTROL:
    off(shelter)
    up(shelter)
time.sleep(6)
need(until(30, lambda: shelter.status()["mail"]["covered"]), "covered")
need(received() == 100, "the page still has them")
wipe(shelter)
up(shelter)
need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "Start again")
until(15, lambda: received() == 100)
back = received()
shelter.kill()
sh("umount", data)
verdict(back == 100, f"{back} of 100 emptied texts came back after one lost disk")
