"""FW1, FW2, BU1: ntfy's client can subscribe to `bulletins`, and a node that was off gets a bulletin on its return.

A home has a bulletin, and is switched off in an orderly way. The office replaces that bulletin, and sends one more. The home starts again with its
disk whole, `ntfy subscribe` connects to it, and then its link (100 ms each way) comes up.

Right: the phone rings for both new bulletins.
FAULT_CONTROL=1 sends the first of the two as a new bulletin, and not as a replacement.
"""
import atexit
import json
import subprocess
import time

from handrig import VOLTMESH, Node, Wire, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from clients_rig import CONTROL, need, up

office, home = Node("office"), Node("home")
wire = Wire(office, home, delay=0.1)
up(office, home)
office.cli("announce", sh(VOLTMESH, "network", "allow", "office", "--bulletins", "--dir", tmp() / "authority"))
token, rung = home.cli("token", "add", "phone", "--can", "read").split()[0], tmp() / "rung"
first = office.cli("bulletin", "stay indoors")
need(until(20, lambda: first in home.cli("bulletins")), "the home has the first")
home.process.terminate()
home.process.wait()
wire.set(cut=True)
office.cli("bulletin", "leave the shore now", *(() if CONTROL else ("--replace", first)))
last = office.cli("bulletin", "the bridge is closed")
home.start()
need(until(20, lambda: home.call("/v1/bulletins")[0] == 200), "the home runs")
phone = subprocess.Popen(["ntfy", "subscribe", "-u", f"phone:{token}", f"http://127.0.0.1:{home.api}/bulletins"], stdout=rung.open("w"))
atexit.register(phone.kill)
time.sleep(3)
wire.set(cut=False)
need(until(60, lambda: last in home.cli("bulletins")), "the home gets both")
until(40, lambda: rung.read_text().count("\n") >= 2)
got = [json.loads(line)["message"] for line in rung.read_text().splitlines()]
office.cli("bulletin", "a later one")
need(until(20, lambda: "a later one" in rung.read_text()), "the phone works")
verdict(got == ["leave the shore now", "the bridge is closed"], f"the phone was connected when the two bulletins came, and rang for {got}")
