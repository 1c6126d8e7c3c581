"""L9, and docs/guide.md: "If `inbox` is stopped while your command runs, the next one waits for that command to end."

The clinic's command starts a helper in the background if none runs yet (a siren, a display, a shared ssh connection), and takes 2 s over
its message. Meanwhile `inbox --follow --exec` is stopped with SIGTERM and started again. The command ends, and its helper lives on.
Right: the new `inbox` hands on the second message once that command has ended.
FAULT_CONTROL=1 leaves out the restart.
"""
import atexit
import os
import signal

from handrig import private_namespaces, tmp, until, verdict
from week_rig import CONTROL, need, spawn, star

private_namespaces()
shelter, clinic = star("shelter", "clinic")
for text in ("first", "second"):
    shelter.cli("send", "clinic", text, "--wait")
handled, output, helper = tmp() / "handled", tmp() / "inbox.txt", tmp() / "helper.pid"
handled.touch()
inbox = ["inbox", "--follow", "--exec", '[ -e helper.pid ] || { nohup sleep 600 >/dev/null 2>&1 </dev/null & echo $! > helper.pid; }; sleep 2; echo "$(cat)" >> handled']
command = spawn(clinic, output, *inbox)
need(until(10, lambda: helper.exists() and helper.read_text()), "the command did not start")
atexit.register(os.kill, int(helper.read_text()), signal.SIGKILL)
if not CONTROL:
    command.terminate()
    command.wait(20)
need(until(10, lambda: "first" in handled.read_text()), "the first command did not end")
if not CONTROL:
    spawn(clinic, output, *inbox)
took = until(25, lambda: "second" in handled.read_text())
verdict(took is not None, f"handled {handled.read_text().split()}; inbox says: {output.with_suffix('.err').read_text().strip()!r}")
