"""FW1, FW2, FW16, FW17: a connected phone rings for mail. Only one that is "away or slow" misses what leaves the inbox (X120).

A clinic has a webhook forward (its pager) and a phone on ntfy's stream `/mail,bulletins/json`. Its friend is 100 ms away.
The clinic is stopped (SIGTERM), and an urgent letter is sent to it. It starts again, and the phone dials again at once, as its app does.
The phone gets `open`, and stays connected. The letter then arrives, and the pager handles it. Five rounds.

Right: the phone rings for each letter that arrives while it is connected.
FAULT_CASE=person has no forward: the phone is Ana's, and the pager is `inbox --person ana --follow --exec`.
FAULT_CONTROL=1 has the phone dial only once the node's mail is open, and the letter sent after that.
"""
import os
import time

from handrig import Node, Wire, private_namespaces, tmp, until, verdict

private_namespaces()
from clients7_rig import CONTROL, Hook, Phone, add_settings, command, deliver, mail, need, offer, stop, up

WEBHOOK = os.environ.get("FAULT_CASE") != "person"
TO = "clinic" if WEBHOOK else "ana@clinic"
clinic, home = Node("clinic"), Node("home")
Wire(clinic, home, delay=0.05)
hook, paged = Hook(), tmp() / "paged"
paged.touch()
if WEBHOOK:
    add_settings(clinic, f'[[forward]]\nname = "pager"\nwebhook = "{hook.url}"')
up(clinic, home)
token = clinic.cli("token", "add", "phone", "--can", "read") if WEBHOOK else clinic.cli("person", "add", "ana")
if not WEBHOOK:
    command(clinic, "inbox", "--person", "ana", "--reader", "pager", "--follow", "--exec", f'(cat; echo) >> {paged}')
handled = lambda: [i["text"] for i in hook.items()] + paged.read_text().splitlines()


def dial(since=""):
    while True:
        try:
            if (phone := Phone(clinic, token, "/mail,bulletins/json" + (since and f"?since={since}"))).status == 200:
                need(until(5, lambda: phone.events), "the phone gets `open`")
                return phone
        except OSError:
            pass
        time.sleep(0.05)


phone = dial()
deliver(home, TO, b"hello")
need(until(5, lambda: phone.rung() and handled()), "phone and pager get the first letter")
last, missed = phone.rung()[-1]["id"], []
for n in range(5):
    text = f"chest pain {n}"
    stop(clinic)
    if not CONTROL:
        offer(home, TO, text.encode(), "urgent=true")
    clinic.start()
    if CONTROL:
        need(until(30, lambda: mail(clinic).get("caught_up")), "the mail opens")
    phone = dial(last)
    connected = time.time()
    need(text not in handled(), "the phone is connected before the letter comes")
    if CONTROL:
        offer(home, TO, text.encode(), "urgent=true")
    need(until(40, lambda: text in handled()), "the pager gets the letter")
    after = time.time() - connected
    rang = until(6, lambda: text in [e["message"] for e in phone.rung()]) is not None
    need(not phone.ended, "the stream stays open")
    print(f"round {n}: the letter came {after:.1f} s after the phone's `open`; the phone {'rang' if rang else 'NEVER RANG'}")
    missed += [] if rang else [text]
    last = ([e["id"] for e in phone.rung()] or [last])[-1]
verdict(not missed, f"a connected phone never rang for {len(missed)} of 5 urgent letters")
