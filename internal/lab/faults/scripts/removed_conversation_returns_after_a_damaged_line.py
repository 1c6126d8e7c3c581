"""docs/page.md: erased conversations stay erased.

The clinic keeps conversations. It has read and removed the one with a patient, and has then read two messages from a home. While it is stopped, one byte
of the home's first message is damaged, wherever its log has that.

Right: after the start, the patient's message is not back, and the home's two are there as read.
FAULT_CONTROL=1 damages nothing.
"""
import base64
import json
import time

from handrig import Node, befriend, private_namespaces, until, verdict

private_namespaces()
from clients_rig import CONTROL, answer, need, request, up

FIRST = b"the first from home"
clinic, patient, home = Node("clinic"), Node("patient"), Node("home")
befriend(clinic, patient)
befriend(clinic, home)
up(clinic, patient, home)


def received() -> list[dict]:
    return [e for e in clinic.call("/v1/conversations")[1].get("entries", []) if e["kind"] == "received"]


def read(sender: Node, body: bytes) -> None:
    id = sender.send(clinic, body)
    need(until(10, lambda: any(e["id"] == id for e in received())), "a message was not entered")
    need(clinic.call(f"/v1/conversations/{sender.name}/read", json.dumps({"ids": [id]}).encode())[0] == 200, "it was not marked as read")


need(answer(request(clinic, "PUT", "/v1/conversations"))[0] == 200, "no conversations")
read(patient, b"my test was positive")
need(answer(request(clinic, "DELETE", "/v1/conversations/patient"))[0] == 200 and not received(), "it was not removed")
read(home, FIRST)
read(home, b"second")
clinic.kill()
files = [file for file in clinic.dir.glob("data/*/_own.*") if FIRST in file.read_bytes()]
need(bool(files), "the log lacks the message")
for file in files:
    with file.open("r+b") as f:
        f.seek(file.read_bytes().index(FIRST))
        f.write(b"" if CONTROL else b"\0")
up(clinic)
until(20, lambda: len(received()) >= 2)
time.sleep(3)
now = [(e["with"], base64.b64decode(e["body"]).decode(), "unread" if e.get("unread") else "read") for e in received()]
verdict(now == [("home", FIRST.decode(), "read"), ("home", "second", "read")], f"the conversations hold {now}")
