"""B6, T4, A7, A8; docs/recovery.md, disk_full: "If it names a friend, connect that".

A home with a disk of 16 MiB has 160 kB of history on its page. It loses its disk and catches up. Its friend hub goes off before the history is back.
The owner adds a neighbour, which sends photos. The home reads and acknowledges each, until its disk is full. Another program writes up to 1 MB there.
The hub returns, on a fast link.

Right: within 60 s the home, whose inbox is empty, takes and sends urgent mail again, and shows its history.
FAULT_CONTROL=1 leaves out the other program.
"""
import os
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from disks_rig import tmpfs
from history_rig import api, shown, town, write
from plain_rig import CONTROL, lose_disk, mail, up, within

OTHER = int(os.environ.get("FAULT_BYTES", 1_000_000))
home, hub, clinic, wire = town()
next_door = Node("neighbour")
tmpfs(home, 16)
up(home, hub, clinic)
texts = write(home, clinic, 40, 4000)
wire.set(kbit_s=100)
lose_disk(home)
home.start()
within(120, lambda: mail(home).get("caught_up"), "the home catches up")
hub.kill()
befriend(home, next_door)
up(next_door)
stalled = False
for count in range(1, 261):
    within(30, lambda: next_door.send(home, os.urandom(60000), "1h"), "a photo is accepted")
    if count % 5 == 0:
        stalled = until(8, lambda: len(home.inbox()) == count) is None
        home.ack()
        if stalled:
            break
if not CONTROL:
    with open(home.dir / "data" / "other-program.log", "wb", buffering=0) as other:
        print("another program wrote", other.write(os.urandom(OTHER)))
time.sleep(3)
print(count, "photos;", mail(home), flush=True)
wire.set(kbit_s=20000)
hub.start()
within(30, lambda: home.links()["hub"], "the hub is back")


def works() -> bool:
    home.inbox(), home.ack(), time.sleep(1)
    return home.call("/v1/send/clinic?urgent=true", b"need insulin")[0] == 202 and api(home, "PUT", "/v1/conversations")[0] == 200 and shown(home)[0] == texts


took = until(int(os.environ.get("FAULT_WAIT", 60)), works)
verdict(took is not None, f"works after {took} s; links {home.links()}; an urgent text gets {home.call('/v1/send/clinic?urgent=true', b'x')}; "
        f"the page has {len(shown(home)[0] or [])} of 40; {mail(home)}; neighbour has {mail(next_door).get('pending')} pending; {home.status().get('warnings')}")
