"""docs/people.md: `person remove` "erases her inbox and conversations", and her messages then leave the node's log.
docs/store.md, Erasing: "The node looks again after each start and each catch-up."

ana@home has sent 60 texts from her page, and all are delivered. The home loses its disk, and gives up its slow friend 25 s into the catch-up.
The owner removes her. The friend then brings the rest. The home restarts once more.

Right: no file has her texts. FAULT_CONTROL=1 removes her once the rest is back.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from couriers_rig import off, on
from history_rig import api, town, write
from plain_rig import CONTROL, covered, lose_disk, mail, need, said, up, within

home, hub, clinic, wire = town()
up(home, hub, clinic)
home.cli("person", "add", "ana")
texts = write(home, clinic, 60, 5000, "person=ana")
wire.set(kbit_s=64)
lose_disk(home)
home.start()
time.sleep(25)  # it fetches the newest copies first, and then her record
within(30, lambda: api(home, "POST", "/v1/friends/hub/give-up")[0] == 200, "the friend is given up")
within(60, lambda: mail(home).get("caught_up"), "the home opens")
wire.set(kbit_s=50000)
time.sleep(2)
need(api(home, "GET", "/v1/inbox?person=ana")[0] == 200, "her record is back")
if not CONTROL:
    home.cli("person", "remove", "ana")
time.sleep(6)
covered(home)
off(hub)  # a restart only spares the test the 5 minutes' wait
hub.start()
until(30, lambda: said(home, "nothing lost"))
if CONTROL:
    time.sleep(2)
    home.cli("person", "remove", "ana")


def on_disk() -> int:
    files = b"".join(p.read_bytes() for p in home.dir.rglob("*") if p.is_file())
    return sum(text[:40] in files for text in texts)


time.sleep(20)
first = on_disk()
off(home)
on(home)
time.sleep(20)
verdict(not on_disk(), f"of her {len(texts)} texts the disk has {first}, and {on_disk()} after a restart")
