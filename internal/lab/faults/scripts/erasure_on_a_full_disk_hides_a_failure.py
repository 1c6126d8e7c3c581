"""docs/page.md: "Erase conversations keeps unread and waiting messages."

A message waits for a shelter that is off. Another program fills the home's disk, and its owner erases the conversations as the page does.
The message's deadline passes.

Right: the conversations show that it has failed. Once that has been seen, they can be erased, though the disk is still full.
FAULT_CONTROL=1 leaves room on the disk.
"""
from urllib.parse import quote

from handrig import Json, private_namespaces, until, verdict

private_namespaces()
from disks_rig import fill, tmpfs
from people_rig import CONTROL, api, book, need, pair, up

home, shelter = pair()
data = tmpfs(home, 48)
up(home, shelter)
shelter.kill()
need(api(home, "PUT", "/v1/conversations")[0] == 200, "Start")
id = api(home, "POST", "/v1/conversations/shelter?deadline=8s", b"need insulin")[1]["id"]


def erase() -> int:
    cursor = book(home)[1]["cursor"]
    if not CONTROL:
        fill(data)
    return api(home, "DELETE", "/v1/conversations?keep_unread=true&seen=" + quote(cursor))[0]


def lines() -> list[Json]:
    return [entry for entry in book(home)[0] if entry.get("id") == id]


first = erase()
need(until(30, lambda: home.state(id).startswith("failed")), "it fails")
shown = until(10, lambda: [(e["kind"], e.get("state")) for e in lines()] == [("sent", None), ("outcome", "failed")]) is not None
second = erase()
verdict(shown and second == 200 and not lines(), f"the erasure got {first}, and the failure is shown: {shown}; the next got {second}, and left {lines()}")
