"""A11, A8: what was confirmed survives a lost disk once `covered` is true.

A home's reader `pager` has its copies at two friends, which go off. The owner removes the reader, and a third friend stores that.
The home loses its disk, catches up from the third, and gives up the two. It sends 2 MB of other mail, and they return.

Right: the reader stays removed, so acknowledged mail is freed. FAULT_CONTROL=1 leaves out the 2 MB, so that the log is not trimmed.
"""
import os
import time

from handrig import Node, befriend, private_namespaces, verdict

private_namespaces()
from couriers_rig import off
from people_rig import ack, api, deliver, inbox
from plain_rig import CONTROL, covered, lose_disk, mail, need, said, up, within

home, one, two, third, clinic = nodes = [Node(name) for name in ("home", "one", "two", "third", "clinic")]
for friend in (one, two, third):
    befriend(home, friend)
    befriend(friend, clinic)
up(*nodes)
home.cli("person", "add", "bo")
off(third)
need(api(home, "GET", "/v1/inbox?reader=pager")[0] == 200, "the inbox has a reader")
deliver(clinic, "bo@home", [b"unread"])
deliver(clinic, "home", [b"SECRET %d" % i for i in range(3)])
time.sleep(3)
covered(home)
off(one, two)
third.start()
within(30, lambda: home.links()["third"], "the third links")
time.sleep(3)
need(api(home, "DELETE", "/v1/readers/pager")[0] == 200, "the reader is removed")
time.sleep(3)
covered(home)
lose_disk(home)
home.start()
for name in ("one", "two"):
    time.sleep(2)
    within(30, lambda: api(home, "POST", f"/v1/friends/{name}/give-up")[0] == 200, "the friend is given up")
within(40, lambda: mail(home).get("caught_up"), "the home opens")
if not CONTROL:
    deliver(home, "third", [os.urandom(50000) for _ in range(40)])
time.sleep(8)
opened = len(said(home, "caught up,"))
one.start()
two.start()
within(30, lambda: len(said(home, "caught up,")) > opened, "the rest is fetched")
time.sleep(12)
ack(home, inbox(home)[1])
left, again = mail(home).get("unread"), api(home, "DELETE", "/v1/readers/pager")[0]
verdict(again == 404, f"after an acknowledgement of all, the inbox holds {left}; removing the reader again gets {again}")
