"""A clinic whose friend never returns must not fill its disk, nor lose what it had before.

It has one unread letter, and loses its disk while one of its two friends is off. It sends 24 MB, and a text with the command's own
key. It restarts, and then the friend returns while its program goes on sending.

Right: its store and its friend's stay far smaller, no call fails, and the letter is back. FAULT_CONTROL=1 leaves the friend on.
With FAULT_CASE=old, the friend that stays on runs version 0.6, and keeps all.
"""
import os

from handrig import Node, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CASE, deliver, mail, need, off, offer, on
from half_open_rig import Town

SENT = 24_000_000


def stored(node: Node) -> int:
    return sum(file.stat().st_blocks * 512 for file in (node.dir / "data").rglob("*") if file.is_file())


town = Town("FAULT_OLD6" if CASE == "old" else "")
clinic, home = town.clinic, town.home
deliver(town.near, clinic, b"unread")
town.drown()
for _ in range(SENT // 60_000 // 20):
    for _ in range(19):
        offer(clinic, home, os.urandom(60_000), more="")
    deliver(clinic, home, os.urandom(60_000))
    need(home.inbox() and home.ack() == 200, "the home frees it, since the friend has its copies too")
clinic.cli("send", "home", "we are back", "--wait")
trimming = [clinic] if CASE == "old" else [clinic, town.near]
until(30, lambda: max(map(stored, trimming)) < SENT / 2)
sizes = list(map(stored, trimming))
off(clinic)
on(clinic)
if not mail(clinic).get("caught_up"):
    town.away.start()
answers = set()
need(until(90, lambda: answers.add(clinic.call("/v1/send/home", b"text")[0]) or mail(clinic).get("caught_up")), "the clinic catches up")
until(10, clinic.inbox)
verdict(max(sizes) < SENT / 2 and answers <= {202, 429} and clinic.inbox() == [b"unread"], f"stores of {sizes} bytes, the answers {answers}, and the inbox {clinic.inbox()}")
