"""FW1 with BU5: bulletins are given "also while the node catches up". The page, the command and forwards do that.

A home has lost its disk, and waits for one of its two friends, which is off. A phone subscribes to `mail,bulletins`, as docs/forwarding.md advises.
The office sends a bulletin, and `voltmesh bulletins` at the home shows it.

Right: the phone rings.
FAULT_CONTROL=1 subscribes to `bulletins` alone.
"""
import atexit
import shutil
import subprocess
import time

from handrig import Node, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from clients_rig import CONTROL, need, up
from doors_rig import authority

office, home, away = Node("office"), Node("home"), Node("away")
befriend(office, home)
befriend(home, away)
up(office, home, away)
office.cli("announce", authority("allow", "office", "--bulletins"))
token, rung = home.cli("token", "add", "phone", "--can", "read").split()[0], tmp() / "rung"
away.kill()
home.kill()
shutil.rmtree(home.dir / "data")
home.start()
need(until(30, lambda: home.links().get("office")), "the home has a link")
topics = "bulletins" if CONTROL else "mail,bulletins"
phone = subprocess.Popen(["ntfy", "subscribe", "--since", "all", "-u", f"phone:{token}", f"http://127.0.0.1:{home.api}/{topics}"], stdout=rung.open("w"), stderr=subprocess.DEVNULL)
atexit.register(phone.kill)
time.sleep(2)
id = office.cli("bulletin", "leave the shore now")
need(until(20, lambda: id in home.cli("bulletins")), "the home has the bulletin")
rang = until(45, lambda: "leave the shore now" in rung.read_text())
need(not home.status()["mail"]["caught_up"], "the home still catches up")
verdict(rang is not None, f"the phone {'has not rung after 45 s' if rang is None else 'rings'}")
