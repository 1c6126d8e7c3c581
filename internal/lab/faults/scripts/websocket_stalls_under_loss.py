"""Promise 6 (T4) and LK3: mail flows within 30 s if "no link of the path loses over half its packets", and friends link by WebSocket where UDP is blocked.

A home's only link is by ws:// to a clinic. Once it is up, the kernel drops 40% of its packets each way (FAULT_LOSS), with no delay. The home and the
clinic's other friend send each other a short text every 3 s for two minutes.

Right: each is delivered within 30 s. FAULT_CONTROL=1 has UDP with the same loss.
FAULT_CASE=proxy has a reverse proxy before the clinic, whose resends back off as usual, and a loss of 48%.
"""
import os

from handrig import Node, befriend, private_namespaces, sh, verdict

private_namespaces()
from operator_rig import CONTROL, boot
from pipe_rig import Pipe
from ways_rig import add, texts

home, clinic, harbor = Node("home"), Node("clinic"), Node("harbor")
befriend(clinic, harbor)
clinic.cli("init", "clinic", "--listen-ws", "127.0.0.1:7120")
clinic.ws, proxy = 7120, os.environ.get("FAULT_CASE") == "proxy"
url = Pipe(clinic, 0).address if proxy else "ws://127.0.0.1:7120"
add(home, clinic, clinic.address if CONTROL else url)
add(clinic, home, "127.0.0.1:9")  # nothing comes in by this
sh("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
boot(home, clinic, harbor)
sh("nft", "add table inet wire; add chain inet wire loss { type filter hook input priority 0; }")
protocol, port = ("udp", home.port) if CONTROL else ("tcp", url.rpartition(":")[2])
for end in ("sport", "dport"):
    sh("nft", f"add rule inet wire loss {protocol} {end} {port} numgen random mod 100 < {os.environ.get('FAULT_LOSS', 48 if proxy else 40)} drop")
took = sorted(seconds for pair in texts([(home, harbor), (harbor, home)], 40, 90) for seconds in pair)
verdict(took[-1] <= 30, f"{sum(t > 30 for t in took)} of {len(took)} texts took over 30 s; median {took[len(took) // 2]} s, worst {took[-1]} s (90 is the end of the wait)")
