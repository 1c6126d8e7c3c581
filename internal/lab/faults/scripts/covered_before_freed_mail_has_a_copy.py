"""docs/page.md: "`covered` in the status is false while a copy within these limits is still to be made... Mail that the page showed and a program
acknowledged counts as emptied", and so comes back after a lost disk. (A11)

The owner reads five letters on the page, and a program acknowledges them. She then removes an unused reader that still held them, so they leave the inbox.
Once the status has said `covered` for 3 s, the disk is lost.

Right: the conversations have all five again. FAULT_CONTROL=1 waits 25 s more before the loss.
"""
import time

from handrig import Node, Wire, private_namespaces, until, verdict

private_namespaces()
from couriers_rig import CONTROL, mail, need, on, up, wipe
from people_rig import ack, api, book, deliver, inbox, read_on_the_page

home, clinic = Node("home"), Node("clinic")
Wire(home, clinic, delay=0.03)
up(home, clinic)
need(api(clinic, "PUT", "/v1/conversations")[0] == 200, "the conversations start")
clinic.cli("inbox", "--reader", "archive")
deliver(home, "clinic", [b"letter %d" % i for i in range(5)])
need(until(10, lambda: len(book(clinic)[0]) == 5), "the page has them")
read_on_the_page(clinic)
time.sleep(2)
need(ack(clinic, inbox(clinic)[1]) == 200, "the program acknowledges")
time.sleep(2)
clinic.cli("reader", "remove", "archive")
need(until(40, lambda: not inbox(clinic)[0]), "the inbox is empty")
need(until(40, lambda: until(3, lambda: not mail(clinic)["covered"]) is None), "the status says covered")
time.sleep(25 if CONTROL else 0)
wipe(clinic)
on(clinic)
need(until(20, lambda: api(clinic, "PUT", "/v1/conversations")[0] == 200), "the conversations start again")


def back() -> int:
    return sum(e["kind"] == "received" for e in book(clinic)[0])


until(15, lambda: back() == 5)
verdict(back() == 5, f"{back()} of 5 letters are back in the conversations")
