"""docs/page.md, Roll calls: "Its latest answer counts, from whichever phone, and every phone shows that one." docs/bulletins.md: "One roll call is an alert,
its corrected lists, and the alerts that ask it again".

An office sends a roll call, asks again, corrects the list, and asks again. On its page, the home taps "Need help" under the first question, and then
"Safe" under the newest.
FAULT_CASE=two: the office sends two roll calls with the same words, and asks the first again. The home taps "Need help" under that repeat.

Right: under each question, the page marks no choice but the one that its tally counts.
FAULT_CONTROL=1 leaves out the correction, or asks the second roll call again. It needs chromium.
"""
import time

from handrig import Node, befriend, private_namespaces, verdict

private_namespaces()
from clients_rig import alert, start_alert
from doors_rig import CASE, CONTROL, Browser, ask, soon, up

office, home = Node("office"), Node("home")
befriend(office, home)
up(office, home)
ask(home, "PUT", "/v1/conversations")


def call(key: str, *names: str) -> str:
    id = start_alert(office, ["home", *names], b"are you safe?", "ask=Safe,Need+help", key)
    time.sleep(2)
    return id


def again(id: str) -> str:
    office.cli("tally", "--ask-again", id)
    time.sleep(2)
    return id


first = call("a")
if CASE == "two":
    second = call("b", "other")
    calls, taps = [first, second, again(second if CONTROL else first)], [(2, 1)]
else:
    calls, taps = [first, again(first), again(first if CONTROL else call("a", "other"))], [(0, 1), (2, 0)]
page = Browser(f"http://127.0.0.1:{home.api}/#token={(home.dir / 'api.token').read_text().strip()}")
link = """document.querySelector('#peers a[href="#/messages/office"]')"""
soon(60, lambda: page.value(f"!!{link}"), "the page lists the conversation")
page.value(f"{link}.click()")
soon(10, lambda: page.value("document.querySelectorAll('.choices').length == 3"), "the page shows three questions")
for question, choice in taps:
    page.value(f"document.querySelectorAll('.choices')[{question}].children[{choice}].click()")
    time.sleep(3)
soon(10, lambda: len(office.inbox()) == len(taps), "the answers arrive")
marked = page.value("[...document.querySelectorAll('.choices')].map(c => c.querySelector('[aria-pressed=true]')?.textContent ?? '')")
counted = [next(r.get("answer", "") for r in alert(office, id)["recipients"] if r["to"] == "home") for id in calls]
verdict(all(m in ("", c) for m, c in zip(marked, counted)), f"the page marks {marked}; the tallies count {counted}; `tally` prints {office.cli('tally')!r}")
