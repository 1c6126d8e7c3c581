"""P4 and P7 (docs/page.md: conversations have all incoming mail, and no unread message is dropped), and internal/host/store/README.md,
Writes and damage (the store keeps a file that gave read errors, and records that can then be read count as turned up late).

1. A home's page has 100 unread texts, which a program has acknowledged. Its friend keeps only 1 MiB for it, so most have no copy.
2. For one run, reads of one file of its log fail with EIO. The node catches up from its friend and works.
3. The node restarts, and the whole disk can be read again. Nothing was ever overwritten.

Right: the page has all 100 texts. FAULT_CASE=copied gives the friend room, so that none may be missing even in step 2.
FAULT_CONTROL=1 leaves the read errors out. Needs strace.
"""
import time

from handrig import VOLTMESH, befriend, private_namespaces, until, verdict

private_namespaces()
from keep7_rig import Home, book, covered, warnings, whole
from strain_rig import CASE, CONTROL, api, need, send_all, stop, up

home, friend = Home("home"), Home("friend")
befriend(home, friend)
if CASE != "copied":
    settings = friend.dir / "voltmesh.toml"
    settings.write_text("copies_mib = 1\n" + settings.read_text())
up(home, friend)
need(api(home, "PUT", "/v1/conversations")[0] == 200, "the conversations start")


def take(bodies):
    count = len(home.inbox()) + len(bodies)
    send_all(friend, [("home", body) for body in bodies])
    need(until(40, lambda: len(home.inbox()) == count) is not None and home.ack() == 200, "a program acknowledges the mail")


def shown():
    need(until(40, lambda: book(home)[0] is not None), "the page opens")
    return book(home)[0]


for first in range(0, 100, 20):
    take([b"report-%03d " % n + b"all is well " * 170 for n in range(first, first + 20)])
covered(home)
had = {e["id"] for e in shown() if e.get("unread")}
need(len(had) == 100, "the page has the texts")
stop(home)
file = max(path for path in (home.dir / "data/store-2.db").glob("_own.*") if b"report-030" in path.read_bytes())
if not CONTROL:
    home.program = ["strace", "-D", "-f", "-o", "/dev/null", "-P", str(file), "-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO", VOLTMESH]
home.start()
need(whole(home, 90), "the node goes on without that file")
need(CONTROL or "catching up" in home.log.read_text(), "the read errors make the node catch up")
lacked = had - {e.get("id") for e in shown()}
if CASE == "copied" and lacked:
    verdict(False, f"the page lacks {len(lacked)} texts while the file cannot be read")
need(CONTROL or CASE == "copied" or lacked, "some texts are only in that file")
covered(home)
stop(home)
home.program = [VOLTMESH]
home.start()
need(whole(home), "the node opens")
until(20, lambda: time.sleep(1) or had <= {e.get("id") for e in shown()})
entries = shown()
print("the log says:", *[line[20:] for line in home.log.read_text().splitlines() if "damaged" in line or "read" in line], sep="\n  ")
left = had & {e.get("id") for e in entries}
verdict(left == had, f"the page has {len(left)} of its 100 unread texts, it marks {'a' if any(e['kind'] == 'gap' for e in entries) else 'no'} gap, and the warnings are {warnings(home)}")
