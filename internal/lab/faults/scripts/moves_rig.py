"""What the scripts on moving data/ share, on top of operator_rig. Needs private_namespaces()."""
import atexit
import base64
import json
import subprocess
import time

from handrig import sh, tmp, until
from operator_rig import deliver, need


def new_disk(node, name="stick", copy=True):
    """An ext4 image, with a copy of the node's data/."""
    image = tmp() / name
    sh("truncate", "-s", "100M", image)
    sh("mkfs.ext4", "-q", "-b", "4096", "-I", "256", *(["-d", node.dir / "data"] if copy else []), image)
    atexit.register(lambda: (node.kill(), subprocess.run(["umount", "-lq", node.dir / "data"])))
    return image


def mount(node, image):
    sh("mount", "--mkdir", "-o", "loop", image, node.dir / "data")


def run(node):
    node.start()
    need(until(45, node.is_open), "the node opens")
    time.sleep(3)


def shown(node, query=""):
    entries = node.call("/v1/conversations" + query)[1].get("entries") or []
    return {base64.b64decode(e["body"]): e["id"] for e in entries if e["kind"] == "received"}


def read_on_the_page(sender, node, body):
    """The letter arrives, is read on the page, and the inbox is emptied."""
    deliver(sender, node, [body])
    need(until(15, lambda: body in shown(node)), "the page has the letter")
    node.call(f"/v1/conversations/{sender.name}/read", json.dumps({"ids": list(shown(node).values())}).encode())
    need(node.call("/v1/inbox/ack-read", b"")[0] == 200 and node.unread() == [], "the inbox is emptied")
    time.sleep(6)
