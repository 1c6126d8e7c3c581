"""FW1, FW2: a phone that is connected rings for mail. Only one "that is away or slower" misses any (docs/forwarding.md).

A home has lost its disk, and waits for a friend that is off. A phone runs `ntfy subscribe` on `mail,bulletins`, and the node takes the stream.
Only then the office sends an urgent letter. The friend comes back, and the letter is delivered. It stays unread in the inbox.
FAULT_CASE=restart loses no disk: the home only restarts while its link is cut, and the link then comes back.

Right: the phone rings. FAULT_CONTROL=1 lets the home open before the phone subscribes.
"""
import atexit
import http.client
import subprocess
import time

from handrig import Node, Wire, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from couriers_rig import CASE, CONTROL, need, on, up, wipe
from people_rig import offer

office, home, away = Node("office"), Node("home"), Node("away")
wire = Wire(office, home)
befriend(home, away)
up(office, home, away)
token, rung = home.cli("token", "add", "phone", "--can", "read").split()[0], tmp() / "rung"
away.kill()
if CASE == "restart":
    home.kill()
    wire.set(cut=True)
else:
    wipe(home)
home.start()
need(until(30, home.status), "the home runs")
if CONTROL:
    on(away)
    need(until(40, lambda: home.call("/v1/inbox")[0] == 200), "the home opens")
phone = subprocess.Popen(["ntfy", "subscribe", "-u", f"phone:{token}", f"http://127.0.0.1:{home.api}/mail,bulletins"], stdout=rung.open("w"), stderr=subprocess.DEVNULL)
atexit.register(phone.kill)
time.sleep(3)
probe = http.client.HTTPConnection("127.0.0.1", home.api, timeout=30)
probe.request("GET", "/mail,bulletins/json", headers={"Authorization": "Bearer " + token})
code = probe.getresponse().status
probe.close()
id = offer(office, "home", b"need insulin", "urgent=true")
wire.set(cut=False)
if not CONTROL:
    away.start()
need(until(60, lambda: office.state(id) == "delivered"), "the letter is delivered")
rang = until(30, lambda: "need insulin" in rung.read_text())
verdict(rang is not None, f"a subscription gets {code}; the phone {'has not rung 30 s after the delivery' if rang is None else 'rings'}")
