"""BU14 and docs/page.md, Roll calls: a typed choice counts if the question is the latest message, in any letter case, "and every phone shows that one".

A home taps the first choice of a roll call on its page, in Chromium. Things get worse, and it types the second choice, and presses Send.
By default the choices are 1 and 2, and it types the wide 2 of a Chinese or Japanese keyboard. FAULT_CASE=turkish types "imdat" for "İmdat", and
FAULT_CASE=apostrophe types "I'm trapped" with the curly apostrophe that phones put in.

Right: the office's tally has the second choice, or the page says that the text does not count. The choice that the page marks is the one that counts.
FAULT_CONTROL=1 types the choice as it is written. It needs chromium.
"""
import json
import time
import urllib.parse

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from clients_rig import alert, start_alert
from doors_rig import CASE, CONTROL, Browser, ask, soon, up

good, bad, typed = {"": ("1", "2", "\uff12"), "turkish": ("İyiyim", "İmdat", "imdat"), "apostrophe": ("I'm safe", "I'm trapped", "I\u2019m trapped")}[CASE]
office, home = Node("office"), Node("home")
befriend(office, home)
up(office, home)
ask(home, "PUT", "/v1/conversations")
call = start_alert(office, ["home"], b"are you safe?", "ask=" + urllib.parse.quote(f"{good},{bad}"))
page = Browser(f"http://127.0.0.1:{home.api}/#token={(home.dir / 'api.token').read_text().strip()}")


def counted() -> str:
    return str(alert(office, call)["recipients"][0].get("answer", ""))


link = """document.querySelector('#peers a[href="#/messages/office"]')"""
soon(60, lambda: page.value(f"!!{link}"), "the page lists the conversation")
page.value(f"{link}.click()")
soon(10, lambda: page.value("!!document.querySelector('.choices button')"), "the page shows the choices")
page.value("document.querySelector('.choices button').click()")
soon(10, lambda: counted() == good, "the tap counts")
time.sleep(1.5)
page.value("document.getElementById('text').focus()")
page.send("Input.insertText", text=bad if CONTROL else typed)
page.value("document.querySelector('#compose [type=submit]').click()")
soon(10, lambda: len(office.inbox()) == 2, "the text arrives")
until(3, lambda: counted() == bad)
marked = page.value("document.querySelector('.choices [aria-pressed=true]')?.textContent")
said = page.value("document.querySelector('#compose output').value")
verdict(marked == counted() and (marked == bad or "not count" in said), f"the page marks {json.dumps(marked)} and says {said!r}; the tally has {json.dumps(counted())}")
