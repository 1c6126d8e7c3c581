#!/usr/bin/env python3
"""A1, A3, A8, K7, K12; promise 8: "What was confirmed lasts as long as one disk that holds it."
docs/store.md: "If the disk hangs or cannot be read, the node goes on relaying and answers calls about mail with 503."

A home accepts 50 letters while its friend is off. For 3 s its reads, writes and syncs give EIO (by strace), as with a loose cable. No byte is harmed,
and nobody restarts the node. The friend returns. If that does not help, both are restarted.

Right: the 50 letters arrive.
FAULT_CASE=start: the home is restarted in good order, and one or two reads of its log give EIO (the first of each thread).
FAULT_CASE=friend: the letters, and 50 unread ones, have copies at the friend. The home loses its disk, and the friend's reads fail for 3 s as it catches up.
FAULT_CASE=device: no strace. data/ is ext4 on a loop device, whose blocks from the log on give real I/O errors for the first 2 s of an orderly restart.
FAULT_CONTROL=1: the same, but no read fails.
"""
import atexit
import collections
import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path

from handrig import VOLTMESH, Node, befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from disks_rig import ext4
from plain_rig import CASE, CONTROL, covered, lose_disk, need, said, up, within

home, hub, clinic = Node("home"), Node("hub"), Node("clinic")
befriend(home, hub)
befriend(hub, clinic)
if CASE == "device":
    ext4(home, 64)
(tmp() / "trace").touch()
up(home, hub, clinic)
bodies = [b"need insulin, no. %d" % i for i in range(50)]
READ = "lookup_dcookie" if CONTROL else "pread64"  # the first is never called


def strace(calls: str, when: str = "") -> list[str]:
    return ["strace", "-f", "-qq", "-o", str(tmp() / "trace"), "-e", "trace=" + calls, "-e", f"inject={calls}:error=EIO{when}"]


def glitch(node: Node, calls: str, meanwhile) -> None:
    tracer = subprocess.Popen([*strace(calls), "-p", str(node.process.pid)])
    atexit.register(tracer.kill)
    time.sleep(0.5)
    meanwhile()
    time.sleep(2.5)
    tracer.terminate()
    tracer.wait()


def restart(node: Node) -> None:
    node.process.terminate()
    node.process.wait()
    node.start()


if CASE == "friend":
    unread = [clinic.send(home, body, "1h") for body in bodies]
    within(30, lambda: clinic.state(unread[-1]) == "delivered", "mail is delivered")
    clinic.kill()
else:
    hub.kill()
    within(40, lambda: not home.links()["hub"], "the link goes down")
ids = [home.send(clinic, body, "1h") for body in bodies]
need(all(ids), "the letters are accepted")
if CASE == "friend":
    covered(home)
    lose_disk(home)
    glitch(hub, READ, home.start)
elif CASE == "device":
    home.process.terminate()
    home.process.wait()
    sh("sync", "-f", home.dir / "data")
    for path in (home.dir / "data/store-2.db").iterdir():  # as after a reboot
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    device = sh("findmnt", "-no", "SOURCE", home.dir / "data")
    need(device.startswith("/dev/loop"), "data/ is on this script's loop device")
    with open(device, "r+b") as loop:
        def limit(size: int) -> None:
            info = bytearray(232)
            fcntl.ioctl(loop, 0x4C05, info)  # LOOP_GET_STATUS64
            struct.pack_into("<Q", info, 32, size)
            fcntl.ioctl(loop, 0x4C04, info)
        sh("mount", "-o", "remount,noatime", home.dir / "data")
        with min((home.dir / "data/store-2.db").glob("_own*")).open("rb") as file:
            block = struct.unpack("i", fcntl.ioctl(file, 1, bytes(4)))[0]  # FIBMAP
        limit(0 if CONTROL else 4096 * block)  # all from there on fails
        home.start()
        time.sleep(2)
        limit(0)
    time.sleep(8)
    if subprocess.run(["touch", home.dir / "data/probe"], capture_output=True).returncode:
        print("ext4 gave up, so the owner mounts it again")
        home.kill()
        sh("umount", home.dir / "data")
        sh("mount", "-o", "loop", tmp() / "home.img", home.dir / "data")
        home.start()
elif CASE == "start":
    segment = min((home.dir / "data/store-2.db").glob("_own*"))
    home.program = [*strace(READ, ":when=1"), "-D", "-P", str(segment), VOLTMESH]
    restart(home)
    time.sleep(2)
    tracer = int(Path(f"/proc/{home.process.pid}/status").read_text().split("TracerPid:")[1].split()[0])
    need(tracer, "strace runs")
    os.kill(tracer, 9)
    home.program = [VOLTMESH]
else:
    glitch(home, READ + ",pwrite64,fdatasync,fsync,ftruncate", lambda: home.call("/v1/send/nobody", b"one more", timeout=2))
time.sleep(8)
(clinic if CASE == "friend" else hub).start()
right = lambda: clinic.inbox() == bodies and (CASE != "friend" or home.inbox() == bodies)
in_time = until(35, right) is not None
if not in_time:
    restart(hub)
    restart(home)
    until(20, right)
verdict(in_time, f"{(tmp() / 'trace').read_text().count('INJECTED')} calls failed by strace; {len(clinic.inbox())} of 50 accepted letters arrived"
        + (f", and the home has {len(home.inbox())} of 50 delivered ones" if CASE == "friend" else "")
        + f"; states {dict(collections.Counter(map(home.state, ids)))}; the log says {[line[20:] for line in said(home, 'caught up')]}")
