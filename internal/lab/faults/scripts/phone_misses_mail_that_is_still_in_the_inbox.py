"""docs/forwarding.md: a phone that is away misses only "what has left the inbox meanwhile".

A node keeps its mail for the reader `me`. While a phone is away, a letter comes and `voltmesh inbox --ack` prints it. It stays in the inbox for `me`.

Right: the phone gets it when it comes back with since=ID.
FAULT_CONTROL=1 gives the program a reader's name.
"""
import json

from handrig import private_namespaces, sh, verdict

private_namespaces()
from people_rig import CONTROL, deliver, need, pair, up

home, shelter = pair()
up(home, shelter)
shelter.cli("inbox", "--reader", "me")
token = shelter.cli("token", "add", "phone", "--can", "read").split()[0]


def phone(since: str) -> list[dict[str, str]]:
    out = sh("ntfy", "subscribe", "--poll", "--since", since, "-u", f"phone:{token}", f"http://127.0.0.1:{shelter.api}/mail")
    return [json.loads(line) for line in out.splitlines()]


deliver(home, "shelter", [b"hello"])
last = phone("all")[-1]["id"]
deliver(home, "shelter", [b"need insulin"])
shelter.cli("inbox", "--ack", *(["--reader", "archive"] if CONTROL else []))
need(shelter.status()["mail"]["unread"] == 2, "both letters stay in the inbox")
got = [n["message"] for n in phone(last)]
verdict(got == ["need insulin"], f"the phone gets {got}")
