"""C2, RD1, P4 and docs/people.md: "If her mail comes back and she does not, or you have added her again meanwhile, that mail is in the node's own inbox."

As in person_added_again_hides_her_mail_that_comes_back.py: five letters for Ana are delivered, the shelter loses data/ while its friend is off,
the friend is given up, Ana is added again, and the friend returns. The owner's program reads all along with a saved cursor.

FAULT_CASE=page (the default): the owner's conversations are on. Right: the program gets the five letters. The control leaves conversations off.
FAULT_CASE=readers: there are two named readers. Right: each gets the five. The control has one reader.
"""
import os
import time
from urllib.parse import quote

from handrig import private_namespaces, until, verdict

private_namespaces()
from disks_rig import wipe
from people_rig import CONTROL, ack, api, deliver, need, pair, run, up

CASE = os.environ.get("FAULT_CASE", "page")
home, shelter = pair()
up(home, shelter)
names = ["one", "two"] if CASE == "readers" and not CONTROL else ["one"]
cursors, got = dict.fromkeys(names, ""), {name: [] for name in names}


def read() -> bool:
    for name in names:
        while True:
            code, page = shelter.call(f"/v1/inbox?reader={name}&after={quote(cursors[name])}")
            if code != 200:
                return False
            cursors[name] = page["cursor"]
            got[name] += page["messages"]
            if not page["messages"]:
                break
            ack(shelter, cursors[name], f"reader={name}")
    return True


shelter.cli("person", "add", "ana")
read()
ids = deliver(home, "ana@shelter", [b"for Ana %d" % i for i in range(5)])
deliver(home, "shelter", [b"for the desk"])
read()
time.sleep(2)
home.kill()
wipe(shelter)
shelter.start()
need(until(30, lambda: run(shelter, "friend", "give-up", "home", "--yes")[0] == 0), "the friend is given up")
need(until(30, read), "the mail opens")
shelter.cli("person", "add", "ana")
if CASE == "page" and not CONTROL:
    need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "Start")
home.start()
need(until(60, lambda: shelter.ready() and (shelter.status()["mail"]["unread"] >= 5 or shelter.log.read_text().count("caught up") >= 2)), "the letters come back")
time.sleep(5)
need(until(30, read), "the mail opens again")
deliver(home, "shelter", [b"later"])
need(until(30, read), "the last read")
counts = {name: sum(m["id"] in ids for m in got[name]) for name in names}
marked = sum(bool(m.get("recovered")) for m in got["one"] if m["id"] in ids)
verdict(set(counts.values()) == {5}, f"of Ana's 5 letters the readers got {counts}, {marked} marked recovered; {shelter.status()['mail']['unread']} messages are left in the inbox")
