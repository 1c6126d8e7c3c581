"""FW1, FW2: ntfy's client can subscribe to a node's `mail`, and "urgent mail and bulletins get the highest priority".

A phone (`ntfy subscribe`) stays connected to a clinic's node, where `voltmesh inbox --follow --ack` also writes the mail to a file.
The clinic's link is cut, and a home writes it 1,000 letters, the last of them urgent. The link comes back. The phone's connection is never touched.

Right: the phone gets all 1,000.
FAULT_CONTROL=1 runs the program without --ack.
"""
import atexit
import json
import subprocess
import time

from handrig import Node, Wire, private_namespaces, tmp, until, verdict

private_namespaces()
from clients_rig import CONTROL, command, need, up
from people_rig import deliver, offer

LETTERS = 1000
home, clinic = Node("home"), Node("clinic")
wire = Wire(home, clinic)
up(home, clinic)
token, rung, saved = clinic.cli("token", "add", "phone", "--can", "read").split()[0], tmp() / "rung", tmp() / "saved"
phone = subprocess.Popen(["ntfy", "subscribe", "-u", f"phone:{token}", f"http://127.0.0.1:{clinic.api}/mail,bulletins"], stdout=rung.open("w"))
atexit.register(phone.kill)
command(clinic, "inbox", "--follow", *(() if CONTROL else ("--ack",)), stdout=saved.open("w"))
time.sleep(2)
deliver(home, "clinic", [b"hello"])
need(until(10, lambda: "hello" in rung.read_text() and "hello" in saved.read_text()), "the phone and the program both get mail")
wire.set(cut=True)
need(until(40, lambda: not home.links()["clinic"]), "the link is down")
for i in range(LETTERS - 1):
    offer(home, "clinic", b"letter %d" % i)
offer(home, "clinic", b"need insulin", "urgent=true")
wire.set(cut=False)
need(until(60, lambda: "need insulin" in saved.read_text()), "the program gets all")
until(15, lambda: rung.read_text().count("\n") > LETTERS)
got = [json.loads(line)["message"] for line in rung.read_text().splitlines()][1:]
verdict(len(got) == LETTERS, f"the phone got {len(got)} of {LETTERS} letters; the urgent one rang: {'need insulin' in got}")
