"""A7, A8, P6, P11 and docs/page.md: read and sent messages are kept up to "an eighth of the disk for all pages together". Unread ones have their own limit.

A shelter has a disk of 128 MiB, so about 14 MiB for read messages. The owner has read 7 MiB of texts (as the page counts them), and emptied the inbox.
Three people have 3 MiB each that they have not read. The node is stopped in an orderly way, and started again.

Right: the owner's conversations are whole. FAULT_CONTROL=1 leaves out the restart.
"""
import time

from handrig import private_namespaces, sh, tmp, until, verdict

private_namespaces()
from people_rig import CONTROL, api, book, deliver, need, pair, read_on_the_page, up

home, shelter = pair()
image, data = tmp() / "disk.img", shelter.dir / "data"
sh("truncate", "-s", "128M", image)
sh("mkfs.ext4", "-q", "-m", 0, image)
data.mkdir(exist_ok=True)
sh("mount", "-o", "loop", image, data)
up(home, shelter)


def received(token: str = "") -> int:
    return sum(e["kind"] == "received" for e in book(shelter, token)[0])


tokens = {name: shelter.cli("person", "add", name).split()[0] for name in ("ana", "bo", "cy")}
for token in ["", *tokens.values()]:
    need(api(shelter, "PUT", "/v1/conversations", token=token)[0] == 200, "Start")
deliver(home, "shelter", [b"%05d" % i + b"x" * 20000 for i in range(270)])
need(until(20, lambda: received() == 270), "the owner's page has them")
read_on_the_page(shelter)
need(api(shelter, "POST", "/v1/inbox/ack-read")[0] == 200, "Empty the inbox")
for name, token in tokens.items():
    deliver(home, name + "@shelter", [b"%05d" % i + b"y" * 60000 for i in range(39)], "deadline=1h&type=image/jpeg")
    need(until(20, lambda: received(token) == 39), "her page has them")
time.sleep(3)
before = received()
if not CONTROL:
    shelter.process.terminate()
    shelter.process.wait()
    up(shelter)
time.sleep(25)
after, inbox = received(), len(shelter.call("/v1/inbox")[1]["messages"])
shelter.kill()
sh("umount", data)
verdict(after == 270, f"the owner's page had {before} of 270 read texts, and now has {after}; the inbox has {inbox}")
