"""Backups, restores and upgrades."""
import json, os, shutil, time
from handrig import VOLTMESH, Node, befriend, sh, tmp, until, verdict
from causes_rig import Hook, api, book, inbox, reload, set_forwards
from couriers_rig import mail, need, off, on

os.environ["VOLTMESH_PASSPHRASE"] = "five random words for tests"
OLD = os.environ.get("FAULT_OLD5", "") + "/voltmesh"


def backup(node):
    node.cli("backup", file := tmp() / f"{node.name}.backup")
    return file


def restore(node, file):
    """The machine is ruined, and a new one is made of the backup. It is not started."""
    node.kill()
    shutil.rmtree(node.dir)
    node.cli("restore", file)


def covered(node):
    time.sleep(2)
    need(until(40, lambda: mail(node).get("covered")), "friends have copies of everything")


def upgrade(node):
    off(node)
    node.program = [VOLTMESH]
    on(node)


def take(node, query="", token=""):
    """Reads and acknowledges, and returns the ids."""
    messages, cursor = inbox(node, query, token)
    need(api(node, "POST", "/v1/inbox/ack?" + query, json.dumps({"cursor": cursor}).encode(), token)[0] == 200, "the acknowledgement is taken")
    return [m["id"] for m in messages]
