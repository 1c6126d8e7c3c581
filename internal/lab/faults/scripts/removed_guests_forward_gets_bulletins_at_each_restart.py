"""PE6: `person remove` shuts her out. FW11: a person's forward stops once her name has passed on. FW8, BU7: only the last few are repeated.

Ana has a webhook at a shelter whose friend is 100 ms away. She is removed, and her name is given to a new guest; the table stays, and the status
warns that it has stopped. The office then sends a bulletin, which her server rightly does not get. The shelter is restarted (SIGTERM) three times.

Right: the first Ana's server gets nothing.
FAULT_CONTROL=1 leaves the restarts out.
"""
import signal
import time

from handrig import VOLTMESH, Node, Wire, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from clients7_rig import CONTROL, Hook, add_settings, deliver, need, stop, up

shelter, office, hook = Node("shelter"), Node("office"), Hook()
Wire(shelter, office, delay=0.05)
up(shelter, office)
office.cli("announce", sh(VOLTMESH, "network", "allow", "office", "--bulletins", "--dir", tmp() / "authority"))
shelter.cli("person", "add", "ana")
add_settings(shelter, f'[[forward]]\nname = "hers"\nperson = "ana"\nwebhook = "{hook.url}"')
shelter.process.send_signal(signal.SIGHUP)
deliver(office, "ana@shelter", b"hello")
need(until(25, hook.items), "her forward works")
shelter.cli("person", "remove", "ana")
shelter.cli("person", "add", "ana")
office.cli("bulletin", "the shelter moves to the school")
need(until(10, lambda: "school" in shelter.cli("bulletins")), "the shelter has the bulletin")
time.sleep(3)
need(len(hook.items()) == 1, "her forward has stopped")
for _ in range(3):
    if not CONTROL:
        stop(shelter)
        up(shelter)
    time.sleep(3)
got = [i["text"] for i in hook.items()[1:]]
verdict(not got, f"the removed guest's server got {got}")
