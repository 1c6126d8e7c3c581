"""docs/page.md, Roll calls: "Its latest answer counts, from whichever phone, and every phone marks that one under the question that it answers.
A mark goes once an answer to another asking may have replaced it."

An office asks "do you need a doctor?" and "do you have water?", each with Yes and No, and asks the second again. The home taps Yes under the first,
and No under the repeat of the second. Questions with other words are never one roll call.

Right: Yes stays marked under the first. FAULT_CONTROL=1 taps No under the second itself. It needs chromium.
"""
import time

from handrig import Node, befriend, private_namespaces, verdict

private_namespaces()
from clients_rig import alert, start_alert
from doors_rig import CONTROL, Browser, ask, soon, up

office, home = Node("office"), Node("home")
befriend(office, home)
up(office, home)
ask(home, "PUT", "/v1/conversations")
calls: list[str] = [start_alert(office, ["home"], text, "ask=Yes,No") for text in (b"do you need a doctor?", b"do you have water?")]
time.sleep(2)
office.cli("tally", "--ask-again", calls[1])
page = Browser(f"http://127.0.0.1:{home.api}/#token={(home.dir / 'api.token').read_text().strip()}")
link = """document.querySelector('#peers a[href="#/messages/office"]')"""
soon(60, lambda: page.value(f"!!{link}"), "the page lists the conversation")
page.value(f"{link}.click()")
soon(10, lambda: page.value("document.querySelectorAll('.choices').length == 3"), "the page shows three questions")
for question, choice in [(0, 0), (1 if CONTROL else 2, 1)]:
    page.value(f"document.querySelectorAll('.choices')[{question}].children[{choice}].click()")
    time.sleep(3)
soon(10, lambda: len(office.inbox()) == 2, "the answers arrive")
marked = page.value("[...document.querySelectorAll('.choices')].map(c => c.querySelector('[aria-pressed=true]')?.textContent ?? '')")
counted: list[str] = [alert(office, id)["recipients"][0].get("answer", "") for id in calls]
verdict(marked[0] == "Yes", f"the page marks {marked}; the tallies count {counted}")
