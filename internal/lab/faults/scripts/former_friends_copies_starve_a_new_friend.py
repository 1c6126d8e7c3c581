"""O11: friends' copies get "equal shares". A2: a message is synced at friends that have room. T2 and B6: mail that arrived is called delivered.

A hub with copies_mib = 16 has one friend, whose unread photos fill its share. That friend is gone for good, so the hub removes it, and adds a new one.
The new friend, now the only one, is sent 20 photos (1.2 MB).

Right: they are `delivered`. FAULT_CONTROL=1 sends the former friend no photos.
"""
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CONTROL, offer, setting, up

hub, old, new = Node("hub"), Node("old"), Node("new")
setting(hub, "copies_mib", "16")
befriend(hub, old)
up(hub, old)
for i in range(0 if CONTROL else 300):
    offer(old, old, b"%d" % i + b"x" * 60000, more="")
time.sleep(5)
old.kill()
hub.cli("friend", "remove", "old")
befriend(hub, new)
up(new)
ids = [offer(hub, new, b"%d" % i + b"y" * 60000, more="") for i in range(20)]
until(45, lambda: hub.state(ids[-1]) == "delivered")
done = sum(hub.state(id) == "delivered" for id in ids)
verdict(done == 20, f"{done} of 20 are delivered after 45 s; the new friend warns: {[w['code'] for w in new.status()['warnings']]}; the hub's: {[w['code'] for w in hub.status()['warnings']]}")
