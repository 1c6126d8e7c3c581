"""D5 and T3: a message is unknown only if history was lost after it left. One that did not arrive becomes expired.

A clinic is off, and a letter for it waits at a courier. The courier loses its disk and catches up with nothing lost, and the clinic's friend loses
its disk. Only then does the sender write a second letter, which runs out. The clinic and its friend are switched on.

Right: the second letter is expired. With FAULT_CONTROL=1, the courier keeps its disk.
"""
import os
import time

from couriers_rig import carried, chain, deliver, mail, need, off, offer, on, up, wipe
from handrig import private_namespaces, until, verdict

private_namespaces()
sender, courier, relay, friend, clinic = nodes = chain("sender", "courier", "relay", "friend", "clinic")
up(*nodes)
deliver(sender, clinic, b"hello")
off(clinic, friend)
wipe(friend)
first = offer(sender, clinic, b"first")
carried(sender, first, courier)
need(until(30, lambda: mail(courier).get("covered")), "the courier is covered")
off(sender, courier, relay)
if not os.environ.get("FAULT_CONTROL"):
    wipe(courier)
on(sender, courier, relay)
need(until(30, lambda: mail(courier).get("caught_up")), "the courier has caught up")
second = offer(sender, clinic, b"second", deadline="25s")
carried(sender, second, courier)
need(until(40, lambda: sender.state(second) == "failed unconfirmed"), "the deadline passes")
time.sleep(5)
on(clinic, friend)
until(35, lambda: sender.state(second) != "failed unconfirmed")
verdict(sender.state(second) == "failed expired", f"the letter that was written after both losses is {sender.state(second)}; the clinic has {clinic.inbox()}")
