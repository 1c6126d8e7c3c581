"""What the scripts on disks share, beyond handrig."""
import atexit
import os
import shutil
import subprocess
import sys
import threading
import time

from handrig import sh, tmp, until

CONTROL = bool(os.environ.get("FAULT_CONTROL"))


def need(ok, what):
    if ok is None or ok is False:
        print("set-up failed:", what)
        sys.exit(2)


def _crash(kind, value, trace):
    sys.__excepthook__(kind, value, trace)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = _crash


def up(*nodes, limit=60):
    for n in nodes:
        n.start()
    need(until(limit, lambda: all(n.ready() for n in nodes)), "the nodes settle")


def mail(node):
    return node.status().get("mail") or {}


def opened(node, limit=40):
    return until(limit, lambda: mail(node).get("caught_up"))


def _unmount(node, path):
    subprocess.run(["fsfreeze", "-u", str(path)], capture_output=True)
    node.kill()
    subprocess.run(["umount", "-l", str(path)], capture_output=True)


def tmpfs(node, mib):
    """Gives the node's data/ a small disk of its own. Needs private_namespaces()."""
    data = node.dir / "data"
    data.mkdir(exist_ok=True)
    sh("mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "none", data)
    atexit.register(_unmount, node, data)
    return data


def ext4(node, mib, *mkfs):
    """The same with ext4 on a loop device, made with mkfs's defaults."""
    data, image = node.dir / "data", tmp() / f"{node.name}.img"
    data.mkdir(exist_ok=True)
    sh("truncate", "-s", f"{mib}M", image)
    sh("mkfs.ext4", "-q", "-b", "4096", *mkfs, image)
    sh("mount", "-o", "loop", image, data)
    data.chmod(0o700)
    atexit.register(_unmount, node, data)
    return data


def fill(folder, name="other-program.log"):
    """Another program takes all the room that it can get."""
    with open(folder / name, "ab", buffering=0) as f:
        for size in (1 << 20, 4096):
            try:
                while f.write(bytes(size)):
                    pass
            except OSError:
                pass
            os.fsync(f.fileno())


def wipe(node):
    node.kill()
    for entry in (node.dir / "data").iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()


def offer(node, to, body, deadline="1h", timeout=40, more=""):
    return node.call(f"/v1/send/{to.name}?deadline={deadline}{more}", body, timeout=timeout)


def deliver(sender, to, bodies, limit=90):
    """Offers each until it is accepted, and waits until the last is delivered. Returns the ids."""
    ids, end = [], time.monotonic() + limit
    for body in bodies:
        while (answer := offer(sender, to, body))[0] != 202:
            need(time.monotonic() < end, f"an offer gets {answer}")
            time.sleep(0.1)
        ids.append(answer[1]["id"])
    need(until(limit, lambda: sender.state(ids[-1]) == "delivered"), "the mail is delivered")
    return ids


def said(node, word):
    return [line[20:] for line in node.log.read_text().splitlines() if word in line]


def beside(f, *args):
    t = threading.Thread(target=f, args=args, daemon=True)
    t.start()
    return t
