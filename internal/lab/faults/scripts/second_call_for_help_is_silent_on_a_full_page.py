"""P19 (docs/page.md, Roll calls): "A call for help rings like urgent mail. So does any message from a home that needs help or may."

An office has asked "are you safe?". 110 unread photos from a shelter fill its page (8 MiB). A home answers "Safe", and adds "thanks".
That rings, the operator looks under Alerts, and goes back to Messages. The home then writes "trapped, water rising".

Right: the page rings again, and the red bar names the home.
FAULT_CONTROL=1: there are 10 photos. FAULT_CASE=unstarted: there are none, and nobody has pressed Start. It needs chromium.
"""
import os
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from clients7_rig import CONTROL, api, deliver, mail, need, up
from doors_rig import CASE, Browser
from strain_rig import send_all

office, home, shelter = Node("office"), Node("home"), Node("shelter")
befriend(office, home)
befriend(office, shelter)
up(office, home, shelter)
if CASE != "unstarted":
    need(api(office, "PUT", "/v1/conversations")[0] == 200, "Start")
    send_all(shelter, [("office", os.urandom(60_000)) for _ in range(10 if CONTROL else 110)], "deadline=1h&type=image/jpeg")
    need(until(30, lambda: not mail(shelter)["pending"]), "the photos arrive")
need(api(office, "POST", "/v1/alerts?ask=Safe,Need+help", {"list": "home", "body": "c2FmZT8="})[0] == 202, "the roll call starts")
need(until(10, home.inbox), "the home is asked")
page = Browser(office.cli("page").split()[0])
need(until(60, lambda: page.value("document.getElementById('name')?.textContent") == "office"), "the page is open")
page.value("window.rings = 0; navigator.vibrate = () => window.rings++; 0")  # ring() calls that with each sound
for kind in ("keyDown", "keyUp"):  # a browser allows a sound only after a touch
    page.send("Input.dispatchKeyEvent", type=kind, key="a", code="KeyA", windowsVirtualKeyCode=65)
bar, rings = lambda: page.value("document.getElementById('alarm').textContent"), lambda: page.value("window.rings")
deliver(home, "office", b"Safe", "reply_to=" + home.read[0]["id"])
deliver(home, "office", b"thanks")
need(until(20, lambda: "home" in bar() and rings()), "the first word rings")
for place in ("#/alerts", "#/messages/home", "#/messages"):
    page.value(f"location.hash = '{place}'")
    time.sleep(4)
need(until(10, lambda: not bar()), "the operator has seen it")
before = rings()
deliver(home, "office", b"trapped, water rising")
until(20, lambda: bar() and rings() > before)
verdict(bool(bar()) and rings() > before, f"the call for help rang {rings() - before} times, and the red bar has {bar()!r}; the tally has {office.cli('tally')!r}")
