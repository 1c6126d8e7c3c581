"""A11, D10: a cancel, acknowledgement or erasure survives a lost disk once `covered` is true.

A home's mail has its copies at two friends. Those go off. The home cancels a letter and an alert, acknowledges its inbox, erases a conversation and removes a person.
A third friend stores that. The home loses its disk, catches up from the third, and gives up the two. It sends 2 MB of other mail, and they return.

Right: nothing is undone. FAULT_CONTROL=1: the two are back for the catch-up. FAULT_CASE=idle leaves out the 2 MB.
"""
import json
import os
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import off
from history_rig import shown, write
from people_rig import api, body_of, deliver, inbox, offer
from plain_rig import CASE, CONTROL, covered, lose_disk, mail, need, said, up, within

home, one, two, third, clinic = nodes = [Node(name) for name in ("home", "one", "two", "third", "clinic")]
for friend in (one, two, third):
    befriend(home, friend)
    befriend(friend, clinic)
up(*nodes)
off(third)
home.cli("person", "add", "ana")
deliver(clinic, "ana@home", [b"hers"])
deliver(one, "home", [b"read"])
texts = write(home, clinic, 3, 100)
off(clinic)
letter = offer(home, "clinic", b"letter")
alert = api(home, "POST", "/v1/alerts?deadline=1h", json.dumps({"list": "clinic", "body": "YWxlcnQ="}).encode())[1]["id"]
time.sleep(2)
covered(home)
off(one)
off(two)
third.start()
within(30, lambda: home.links()["third"], "the third links")
time.sleep(3)
home.inbox()
codes = [home.ack()] + [api(home, "POST", f"/v1/{path}/cancel")[0] for path in ("sent/" + letter, "alerts/" + alert)]
codes += [api(home, "DELETE", "/v1/" + path)[0] for path in ("conversations/clinic", "people/ana")]
need(set(codes) == {200}, f"the calls get {codes}")
time.sleep(2)
covered(home)
lose_disk(home)
home.start()
for name in () if CONTROL else ("one", "two"):
    time.sleep(2)
    within(30, lambda: api(home, "POST", f"/v1/friends/{name}/give-up")[0] == 200, "the friend is given up")
if not CONTROL:
    within(40, lambda: mail(home).get("caught_up"), "the home opens")
    if CASE != "idle":
        deliver(home, "third", [os.urandom(50000) for _ in range(40)])
    time.sleep(8)
one.start()
two.start()
until(20, lambda: said(home, "nothing lost"))
clinic.start()
time.sleep(2)
api(home, "PUT", "/v1/conversations")
time.sleep(20)
undone = [b for b in clinic.inbox() if b in (b"letter", b"alert")] + [body_of(m) for m in inbox(home)[0]] + [b"erased" for t in shown(home)[0] or [] if t in texts]
verdict(not undone, f"undone: {undone}; the letter is {home.state(letter)}; {[line[20:70] for line in said(home, 'caught up,')]}")
