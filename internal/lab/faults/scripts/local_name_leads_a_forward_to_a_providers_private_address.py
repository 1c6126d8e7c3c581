"""docs/links.md: names such as pi.local "never lead outside the house". It is what is left of local_name_leads_a_forward_to_another_server.

A home on 192.168.1.0/24 forwards its mail to http://pi.local, which answers by multicast DNS. Its borrowed uplink has a name server that gives
the provider's own page for any unknown name. That page is at 10.64.0.80, as on hotspots and mobile networks, and answers 200. A letter arrives.

Right: that server gets neither the letter nor the token, and the pi gets the letter.
FAULT_CONTROL=1 gives the page a public address. With FAULT_CASE=multicast the name server is honest, and the multicast answer is a public address.
"""
import http.server
import json
import os
import socket
import threading

from handrig import Node, befriend, free_port, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from outside7_rig import CONTROL, arrives, need

PROVIDER, BY_MULTICAST = True, os.environ.get("FAULT_CASE") == "multicast"
PI, WEB, GROUP, NAME = "192.168.1.20", "203.0.113.80" if BY_MULTICAST or CONTROL else "10.64.0.80", "224.0.0.251", b"\2pi\5local\0"
sh("ip", "link", "add", "lan", "type", "veth", "peer", "name", "switch")
sh("ip", "address", "add", f"{PI}/24", "dev", "lan")
sh("ip", "route", "add", "local", f"{WEB}/32", "dev", "lo")  # reachable, but on none of the machine's networks
for device in ("lan", "switch"):
    sh("ip", "link", "set", "dev", device, "up")
for path, text in (("resolv.conf", "nameserver 127.0.0.1\n" + "search family.example\n" * (not PROVIDER)), ("hosts", "127.0.0.1 localhost\n")):
    (tmp() / path).write_text(text)
    sh("mount", "--bind", tmp() / path, f"/etc/{path}")


def serve_names(server, address_of):
    while True:
        query, asker = server.recvfrom(2048)
        question = query[12:query.index(0, 12) + 5]
        ip = address_of(question[:-4]) if query[2] < 128 else None
        if ip and question[-4:-2] == b"\0\1":
            server.sendto(query[:2] + b"\x84\x80\0\1\0\1\0\0\0\0" + question + b"\xc0\x0c\0\1\0\1\0\0\0\x0a\0\4" + socket.inet_aton(ip), asker)
        elif server.getsockname()[1] == 53:
            server.sendto(query[:2] + (b"\x81\x80" if ip else b"\x81\x83") + b"\0\1\0\0\0\0\0\0" + question, asker)


def by_name_server(name):
    return None if BY_MULTICAST else WEB


for address, address_of in ((("127.0.0.1", 53), by_name_server), (("0.0.0.0", 5353), {NAME: WEB if BY_MULTICAST and not CONTROL else PI}.get)):
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    server.bind(address)
    threading.Thread(target=serve_names, args=(server, address_of), daemon=True).start()
server.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(GROUP) + socket.inet_aton(PI))
got = {PI: [], WEB: []}


class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        letter = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        got[self.server.server_address[0]].append((letter.get("text"), self.headers["Authorization"]))
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


for host in got:
    threading.Thread(target=http.server.ThreadingHTTPServer((host, 80), Hook).serve_forever, daemon=True).start()
clinic, home, pi = Node("clinic", PI), Node("home", PI), Node("pi", PI)
befriend(clinic, home)
home.add(pi, f"pi.local:{pi.port}")
pi.add(home, f"127.0.0.1:{free_port()}")  # it cannot dial
with (home.dir / "voltmesh.toml").open("a") as settings:
    settings.write('\n[[forward]]\nname = "pager"\nwebhook = "http://pi.local/hook"\ntoken = "pagers-secret"\n')
for node in (clinic, home, pi):
    node.start()
need(until(30, lambda: home.links().get("clinic")), "the other friend links")
need(until(30, lambda: arrives(clinic, home, 30)[0]), "the letter is delivered")
took = until(30, lambda: got[PI] and home.links()["pi"])
verdict(took is not None and not got[WEB], f"the pi has {got[PI]}, the outside server has {got[WEB]}, and the inbox has {home.inbox()}; "
        f"the link is {'up' if home.links()['pi'] else 'down'}; warnings: {[w['code'] for w in home.status().get('warnings') or []]}")
