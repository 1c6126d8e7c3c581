"""BU1, P1: a bulletin that the page says it has sent spreads to every node.

The office sends a bulletin for an hour from its page, in Chromium. The answer is lost, so the page says that the node does not answer. The bulletin goes out and
shows, so nobody presses again. Its text stays in the form. Both nodes are off for two hours, by their clocks, and it ends. At the next tide, the office presses "Warn everyone" in the same tab.

Right: the home has a bulletin in force, or the page says that nothing was sent.
FAULT_CONTROL=1 loses no answer. It needs chromium.
"""
from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from clocks_rig import start_at
from doors_rig import CONTROL, Browser, authority, need, soon, stop, up

office, home = Node("office"), Node("home")
befriend(office, home)
up(office, home)
office.cli("announce", authority("allow", "office", "--bulletins"))
page = Browser(f"http://127.0.0.1:{office.api}/#token={(office.dir / 'api.token').read_text().strip()}")
soon(60, lambda: page.value("document.getElementById('bulletin')?.hidden === false"), "the page offers bulletins")
page.value("location.hash = '#/alerts'; window.confirm = () => true")


def said() -> str:
    return str(page.value("document.querySelector('#bulletin output').value"))


def warn() -> None:
    page.value("""document.querySelector('#bulletin output').value = ''; document.getElementById('bulletin-text').value = 'leave the shore now';
        document.getElementById('bulletin-for').value = '3600'; document.querySelector('#bulletin [type=submit]').click()""")
    soon(30, said, "the page says something")


def in_force() -> int:
    return len(home.call("/v1/bulletins")[1].get("in_force", []))


if not CONTROL:  # a paused node would do too, but it sometimes drops a request that the browser has given up
    page.value("""{ const real = window.fetch;
        window.fetch = async (url, options) => {
            const answer = await real(url, options);
            if (options?.method !== 'POST' || !String(url).includes('bulletins')) return answer;
            window.fetch = real;
            throw new DOMException('signal timed out', 'TimeoutError');
        } }""")
warn()
need(CONTROL or "The node has it" not in said(), "the answer is lost")
soon(40, in_force, "the first bulletin arrives")
for node in (office, home):
    stop(node)
for node in (office, home):
    start_at(node, 7200)
soon(60, lambda: office.ready() and home.ready() and not in_force(), "it has ended")
warn()
until(10, in_force)
verdict(in_force() == 1 or "The node has it" not in said(), f"the page says {said()!r}, and the home has {in_force()} in force")
