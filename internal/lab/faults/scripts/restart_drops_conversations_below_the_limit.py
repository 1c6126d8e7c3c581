"""P11, A7, docs/page.md: read and sent messages are dropped only past an eighth of the disk; unread ones have a limit of their own.

A shelter's data/ has 128 MiB, so history may take 16 MiB. The owner reads 60 photos on the page (4.6 MiB) and presses "Empty the inbox".
Four people have 45 unread photos each on their pages, within all limits. The node is stopped in order and started again.

Right: the owner's page still has its 60 photos. FAULT_CONTROL=1 does not restart.
"""
import os
import time

from handrig import private_namespaces, sh, tmp, until, verdict

private_namespaces()
from people_rig import CONTROL, api, book, deliver, inbox, need, pair, read_on_the_page, up

home, shelter = pair()
image = tmp() / "disk"
sh("truncate", "-s", "140M", image)
sh("mkfs.ext4", "-q", "-m0", image)
(shelter.dir / "data").mkdir(exist_ok=True)
sh("mount", "-o", "loop", image, shelter.dir / "data")
up(home, shelter)


def photos(to: str, count: int) -> None:
    deliver(home, to, [b"\xff\xd8" + os.urandom(59000) for _ in range(count)], "deadline=1h&type=image/jpeg")


def shown(token: str = "") -> int:
    return sum(e["kind"] == "received" for e in book(shelter, token)[0])


need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "Start")
photos("shelter", 60)
need(until(20, lambda: shown() == 60), "the page has them")
read_on_the_page(shelter)
need(api(shelter, "POST", "/v1/inbox/ack-read")[0] == 200 and not inbox(shelter)[0], "Empty the inbox")
for name in ("ana", "ben", "cleo", "dan"):
    token = shelter.cli("person", "add", name).split()[0]
    need(api(shelter, "PUT", "/v1/conversations", token=token)[0] == 200, "her Start")
    photos(f"{name}@shelter", 45)
    need(until(20, lambda: shown(token) == 45), "her page has them")
time.sleep(3)
need(shown() == 60, "all are there before the restart")
if not CONTROL:
    shelter.process.terminate()
    shelter.process.wait()
    up(shelter)
until(25, lambda: shown() < 60)
disk = os.statvfs(shelter.dir / "data")
verdict(shown() == 60, f"the owner's page has {shown()} of 60 photos, and the inbox {len(inbox(shelter)[0])}; read messages took 4.6 MiB of {disk.f_blocks * disk.f_frsize / 8 / 2**20:.1f} allowed")
