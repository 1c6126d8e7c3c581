"""docs/people.md: "If her mail comes back and she does not, `person list` shows it under a name such as `lost-3f09c2a1b7`."

Five letters for Ana are unread. The owner has a webhook, a named reader and conversations, and all of them have had a later letter of her own.
data/ is lost while the friend is off, the friend is given up, and a new Ana is added. The friend returns with the five letters.
The owner reads and acknowledges all that she can, and the node restarts.

Right: neither the owner nor the new Ana gets any of the five. The status names the stand-in, its link opens all five, and removing it erases them.
"""
import time

from handrig import private_namespaces, until, verdict

private_namespaces()
from disks_rig import wipe
from people_rig import Hook, ack, api, book, deliver, inbox, need, pair, run, set_forwards, up

home, shelter = pair()
hook = Hook()
set_forwards(shelter, {"name": "pager", "webhook": hook.url()})
up(home, shelter)


def owner_reads() -> set[str]:
    need(api(shelter, "PUT", "/v1/conversations")[0] == 200, "Start")
    messages, cursor = inbox(shelter, "reader=ledger")
    need(ack(shelter, cursor, "reader=ledger") == 200, "the acknowledgement")
    shelter.cli("inbox")
    time.sleep(2)
    return {m.get("id", "") for m in messages + book(shelter)[0]} | set(hook.ids())


def stand_ins() -> list[str]:
    return [p["name"] for p in api(shelter, "GET", "/v1/people")[1].get("people", []) if p["name"].startswith("lost-")]


def on_disk() -> int:
    return sum(p.read_bytes().count(b"for Ana") for p in shelter.dir.rglob("*") if p.is_file())


shelter.cli("person", "add", "ana")
ids = deliver(home, "ana@shelter", [b"for Ana %d" % i for i in range(5)])
deliver(home, "shelter", [b"for the desk"])
seen = owner_reads()
home.kill()
wipe(shelter)
shelter.start()
need(until(30, lambda: run(shelter, "friend", "give-up", "home", "--yes")[0] == 0), "the friend is given up")
need(until(30, lambda: shelter.call("/v1/inbox")[0] == 200), "the mail opens")
shelter.cli("person", "add", "ana")
home.start()
need(until(60, stand_ins), "the letters come back")
deliver(home, "shelter", [b"later"])
seen |= owner_reads()
shelter.kill()
shelter.start()
need(until(30, lambda: shelter.call("/v1/inbox")[0] == 200), "the mail opens again")
seen |= owner_reads() | {m["id"] for m in inbox(shelter, "person=ana")[0]}
name, = stand_ins()
warned = any(name in w["text"] for w in shelter.status()["warnings"])
hers = [m["id"] for m in inbox(shelter, token=shelter.cli("person", "renew", name).strip())[0]]
shelter.cli("person", "remove", name)
until(30, lambda: not on_disk())
verdict(hers == ids and not seen & set(ids) and warned and not on_disk(),
        f"her link opens {len(hers)} of 5, others got {len(seen & set(ids))}, the status names her: {warned}; {on_disk()} are on the disk after the removal")
