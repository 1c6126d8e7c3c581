"""docs/page.md: the conversations have all incoming mail, also once the inbox is emptied.

A home's folder is on ext4. strace turns its first sync after an arrival into SIGKILL, so the next start finds a write that only the page cache has.
The inbox is emptied as the page does. The disk is then shut down with no flush, and mounted again, with the only friend off.
The same is done with a second message, but the kill comes as a program acknowledges that.

Right: each message is still in the conversations, or in the inbox. FAULT_CONTROL=1 kills the node after those syncs instead. Needs strace and root.
"""
import base64
import json
import shutil
import subprocess
from pathlib import Path

from guards_rig import CONTROL, alive, need, own_disk, shut_down
from handrig import Node, befriend, private_namespaces, sh, start, tmp, until, verdict
from people_rig import api, body_of, inbox


def shown() -> list[bytes]:
    return [base64.b64decode(e["body"]) for e in home.call("/v1/conversations")[1].get("entries", []) if e["kind"] == "received"]


def empty_inbox() -> int:
    return home.call("/v1/inbox/ack", json.dumps({"cursor": home.call("/v1/conversations")[1]["inbox_cursor"]}).encode())[0]


def kill_at_next_sync() -> None:
    assert home.process
    if not CONTROL:
        pid = home.process.pid
        log = [word for file in home.dir.glob("data/*/_own.*") for word in ("-P", str(file))]
        subprocess.Popen(["strace", "-qq", "-o", "/dev/null", "-f", "-p", str(pid), *log, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:error=EINTR:signal=KILL"])
        need(until(20, lambda: not alive(home) or all("TracerPid:\t0" not in task.read_text() for task in Path(f"/proc/{pid}/task").glob("*/status"))) is not None, "strace did not attach")


def restart(text: bytes) -> None:
    need(until(20, lambda: text in shown() if CONTROL else not alive(home)) is not None, "the node wrote nothing")
    home.kill()
    start(home)


def outlasts_a_power_cut(text: bytes, letter: str) -> bool:
    need(until(30, lambda: text in shown() and office.state(letter) == "delivered") is not None, "the message is not shown")
    need(empty_inbox() == 200, "the inbox was not emptied")
    shut_down(home.dir)
    home.kill()
    office.kill()
    sh("umount", home.dir)
    sh("mount", "-o", "loop", image, home.dir)
    home.start()
    need(until(60, lambda: home.call("/v1/conversations")[0] == 200) is not None, "the node does not open")
    kept = text in shown() + [body_of(m) for m in inbox(home)[0]]
    start(office)
    return kept


private_namespaces()
office, home = Node("office"), Node("home")
befriend(office, home)
shutil.copytree(home.dir, tmp() / "saved")
image = own_disk(home.dir)
sh("cp", "-a", f"{tmp()}/saved/.", home.dir)
sh("sync", "-f", home.dir)
start(office, home)
need(api(home, "PUT", "/v1/conversations")[0] == 200, "the conversations did not start")

kill_at_next_sync()
letter = office.send(home, b"evacuate")
restart(b"evacuate")
first = outlasts_a_power_cut(b"evacuate", letter)

letter = office.send(home, b"all clear")
need(until(30, lambda: office.state(letter) == "delivered") is not None, "the second message did not arrive")
cursor = inbox(home)[1]
kill_at_next_sync()
home.call("/v1/inbox/ack", json.dumps({"cursor": cursor}).encode())
restart(b"all clear")
second = outlasts_a_power_cut(b"all clear", letter)
verdict(first and second, f"the first message was kept: {first}; the second: {second}; the conversations have {shown()}")
