"""PE6, P8; docs/store.md, Erasing: after a person is removed or a conversation is erased, the node takes the texts out of its own segments.

Ann has sent 12 texts from her page, and the owner 20 longer ones before her. The home loses its disk, and catches up over 48 kbit/s.
As soon as it is open, the owner removes Ann. FAULT_CASE=erase: she erases her conversations instead.

Right: a minute after the home is covered, none of her texts is in its folder. FAULT_CONTROL=1 waits until it is covered before the removal.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from history_rig import api, town, write
from plain_rig import CASE, CONTROL, lose_disk, mail, need, up, within

home, hub, clinic, wire = town()
up(home, hub, clinic)
home.cli("person", "add", "ann")
write(home, clinic, 20, 8000)
hers = write(home, clinic, 12, 2000, "person=ann")
time.sleep(10)
wire.set(kbit_s=48)
lose_disk(home)
home.start()
within(150, lambda: mail(home).get("covered" if CONTROL else "caught_up"), "the home opens")
if CASE == "erase":
    api(home, "PUT", "/v1/conversations?person=ann")
answer = api(home, "DELETE", "/v1/conversations?person=ann" if CASE == "erase" else "/v1/people/ann")
need(answer[0] == 200, f"the erasure got {answer}")
within(150, lambda: mail(home).get("covered"), "the home is covered")


def left() -> int:
    try:
        files = b"".join(p.read_bytes() for p in home.dir.rglob("*") if p.is_file())
    except FileNotFoundError:
        return left()
    return sum(text[:40] in files for text in hers)


until(60, lambda: time.sleep(1) or left() == 0)
verdict(left() == 0, f"{left()} of her 12 texts can be read in the home's folder")
