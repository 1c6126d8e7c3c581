"""P19 (docs/page.md, Roll calls): "Alerts sums up the open roll calls. A call for help rings like urgent mail. So does any message from a
home that needs help or may, until a day after the deadline." BU19, BU22: a repeat is part of the roll call, which lasts until all its deadlines.

An office asked "are you safe?" 26 hours ago with a deadline that has since passed (its date is set back for that one call, to save the wait).
Today it runs `tally --ask-again`, and the question is delivered anew. The home replies "trapped, water rising". The office's page is open in Chromium.

Right: the red bar shows it, and Alerts sums up the roll call, since the repeat has only just been asked.
FAULT_CONTROL=1 has the first asking 20 hours ago. It needs chromium.
"""
import base64
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from clients7_rig import CONTROL, api, deliver, need, up
from doors_rig import Browser
from guards_rig import set_time_of_day

office, home = Node("office"), Node("home")
befriend(office, home)
up(office, home)
need(api(office, "PUT", "/v1/conversations")[0] == 200, "Start")
set_time_of_day(office, -3600 * (20 if CONTROL else 26))
code, first = api(office, "POST", "/v1/alerts?ask=Safe,Need+help&deadline=15s", {"list": "home", "body": base64.b64encode(b"are you safe?").decode()})
need(code == 202, "the roll call starts")
time.sleep(17)
set_time_of_day(office, 0)
page = Browser(f"http://127.0.0.1:{office.api}/#token={(office.dir / 'api.token').read_text().strip()}")
need(until(60, lambda: page.value("document.getElementById('name')?.textContent") == "office"), "the page is open")
office.cli("tally", "--ask-again")
need(until(10, lambda: len(home.inbox()) == 2), "the home is asked again")
deliver(home, "office", b"trapped, water rising", "reply_to=" + home.read[-1]["id"])
need("may need help" in office.cli("tally"), "the tally says that it may need help")
need(until(20, lambda: "trapped" in page.value("document.getElementById('peers').textContent")), "the page has the message")
bar = lambda: page.value("document.getElementById('alarm').textContent")
until(8, bar)
shown, title = bar(), page.value("document.title")
page.value("location.hash = '#/alerts'")
need(until(20, lambda: "Asked again" in page.value("document.getElementById('sent-alerts').textContent")), "Alerts has the card")
summary = page.value("document.getElementById('roll-calls').textContent")
verdict(bool(shown and summary), f"red bar: {shown!r}; title: {title!r}; open roll calls: {summary!r}")
