"""Promises MEM1 to MEM3, A2 and A7: a node refuses what would not fit, keeps what it has taken, and gets its room back.

A shelter's node is played on several sizes of disk and memory. FAULT_CASE=32,26 plays just that pair of MiB.
The script plays the kernel, and kills the node 4 MiB past GOMEMLIMIT.

1. The node gets a history of handled mail. The farms are then switched off.
2. All its shares are filled in turns, until none takes more: its inbox, its people's inboxes and conversations, pending and
   failed mail, alerts, bulletins, a neighbour's copies, and what it carries for that neighbour.
3. It is killed and started again. Then it loses its disk.
4. The farms return, and all mail is read.

Right: it stays within its memory, and opens each time. Every accepted message with time left arrives once and in order, and nothing
stays in an outbox. It then takes mail both ways.
"""
import itertools
import json
import os
import subprocess
import sys
import time
from collections import defaultdict

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from disks_rig import tmpfs
from strain_rig import CASE, Router, add_people, age, allow, api, batch, mail, need, offer, stop, up, wipe

if not CASE:
    sizes = ("8,26", "32,26", "400,26", "96,48")
    failed = [size for size in sizes if subprocess.run([sys.executable, "-B", *sys.argv], env=os.environ | {"FAULT_CASE": size}).returncode]
    verdict(not failed, f"it failed on these MiB of disk and memory: {failed}")

DISK, MEMORY = map(int, CASE.split(","))
shelter, office, neighbour = Node("shelter"), Node("office"), Node("neighbour")
farms = [Node(f"farm-{i}") for i in range(4)]
for a, b in [(shelter, office), (shelter, neighbour)] + [(office, farm) for farm in farms]:
    befriend(a, b)
tmpfs(shelter, DISK)
router = Router(shelter, MEMORY + 4)
everyone = [shelter, office, neighbour, *farms]
up(*everyone)
office.cli("announce", allow(office))
age(shelter, office, min(100_000, 1600 * DISK))
people = add_people(shelter, 8)
for person in people:
    need(api(shelter, "PUT", f"/v1/conversations?person={person}")[0] == 200, "the conversations start")
for farm in farms:
    stop(farm)

accepted: dict[tuple[str, str], list[str]] = defaultdict(list)
read: list[str] = []


def expect(what: str, holds: object) -> None:
    if router.dead() or holds is None or holds is False:
        verdict(False, f"it is not so that {what}; the node took {router.take()} MiB, and is {'dead' if router.dead() else mail(shelter)}")
    print(f"{CASE}: {what}, in {router.take()} MiB at most", flush=True)


def write(node: Node, to: str, size: int, query: str = "", fails: bool = False) -> int:
    results = batch(node, [(to, os.urandom(size)) for _ in range(min(20, 120_000 // size))], f"deadline={'1s' if fails else '2h'}&{query}")
    ids = [result["id"] for result in results if result["status"] == 202]
    if not fails:
        accepted[node.name + query, to] += ids
    return len(ids)


def fill(turn: int) -> int:
    """Returns how much was accepted that stays."""
    farm, person, size = farms[turn % len(farms)].name, people[turn % len(people)], (30, 60_000, 2000)[turn % 3]
    write(shelter, farm, 30, fails=True)
    api(office, "POST", "/v1/bulletins", b"%d roads are closed" % turn + bytes(900))
    if turn % 10 == 0:
        api(shelter, "POST", "/v1/alerts", json.dumps({"list": "\n".join(f.name for f in farms), "body": "Zmxvb2Q="}).encode())
    api(shelter, "GET", f"/v1/conversations?person={person}")
    took = write(shelter, farm, size) + write(shelter, farm, size, f"person={person}")
    if turn < 200:
        took += write(neighbour, farm, size, "couriers=true")
    if mail(office)["pending"] < 200:
        took += write(office, "shelter", size) + (write(office, f"{person}@shelter", size) if turn < 200 else 0)
    return took


idle = 0
for turn in itertools.count():
    idle = 0 if fill(turn) else idle + 1
    if idle == 24 or router.dead():
        break
    time.sleep(0.2 if idle else 0.02)
state = mail(shelter)
expect(f"it is full with {[state.get(key) for key in ('unread', 'pending', 'unconfirmed')]} unread, pending and unconfirmed", True)

shelter.kill()
shelter.start()
expect("it starts again", until(90, lambda: router.dead() or shelter.ready()))
expect("its friends have copies", until(90, lambda: mail(shelter).get("covered")))
wipe(shelter)
shelter.start()
expect("it catches up", until(180, lambda: router.dead() or shelter.ready()))


def read_all() -> bool:
    for node, query in [(node, "") for node in everyone] + [(shelter, f"person={person}") for person in people]:
        while (page := api(node, "GET", f"/v1/inbox?{query}")[1]).get("messages"):
            read.extend(m["id"] for m in page["messages"])
            cursor = json.dumps({"cursor": page["cursor"]}).encode()
            need(until(60, lambda: router.dead() or api(node, "POST", f"/v1/inbox/ack?{query}", cursor)[0] == 200), "mail can be acknowledged")
    return router.dead() or set(read).issuperset(itertools.chain(*accepted.values()))


def in_order(ids: list[str]) -> bool:
    return list(filter(set(ids).__contains__, read)) == ids


for farm in farms:
    farm.start()
expect(f"all {sum(map(len, accepted.values()))} messages arrive", until(240, read_all))
expect("each arrives once and in order", all(map(in_order, accepted.values())))
expect("the outboxes empty", until(120, lambda: read_all() and all(mail(node).get("pending") == mail(node).get("unconfirmed") == 0 for node in everyone)))
accepted["last", "both"] = [offer(a, b.name, os.urandom(60_000)) for a, b in ((shelter, office), (office, shelter))]
expect("it takes mail again", until(60, read_all))
verdict(True, f"{DISK} MiB of disk and {MEMORY} MiB of memory")
