"""Nothing is delivered to the wrong peer, also in a town that is half upgraded, and --replace settles a name that was given twice.

Two copies of the authority enrol two homes as smith. Each home's only friend runs 0c78beb7 (FAULT_OLD6), which passes no conflict on.
An office and a clinic lie between those two. The office writes to smith. Then one home gets new keys, and the name by --replace.
With FAULT_CASE=same-keys the second home's first request is given to --replace, and its owner then does what the status says.
With FAULT_CASE=same-stamp the two homes' records have one stamp, as one pair in 63 has.

Right: both homes and the office are warned, the letter waits, and it then reaches only the home that was chosen.
"""
import os
import shutil
import time

from handrig import Node, befriend, private_namespaces, tmp, until, verdict

private_namespaces()
from namesake_rig import namesake
from operator_rig import Host, authority, need, new_keys, release

CASE = os.environ.get("FAULT_CASE")


def warning(node: Node) -> str:
    return "".join(w["text"] for w in node.status().get("warnings", []) if w["code"] == "name_conflict")


old = release("FAULT_OLD6")
north, office, clinic, south = Host("north", old), Host("office"), Host("clinic"), Host("south", old)
shutil.copytree(tmp() / "authority", tmp() / "copy")
first = Host("smith")
second = namesake(first, same_stamp=CASE == "same-stamp")
nodes = first, north, office, clinic, south, second
for pair in zip(nodes, nodes[1:]):
    befriend(*pair)
for node in nodes:
    node.start()
need(until(60, lambda: office.ready() and clinic.ready()), "the middle settles")
time.sleep(10)
letter = need(office.send(first, b"your results"), "the offer is accepted")
if until(60, lambda: all(map(warning, (first, second, office)))) is None or first.inbox() or second.inbox():
    verdict(False, f"the homes have {first.inbox()} and {second.inbox()}, and warned are {[n.name for n in nodes if warning(n)]}")

if CASE == "same-keys":
    office.cli("announce", authority("enroll", second.cli("init", "smith"), "--replace"))
    if until(30, lambda: "empty folder" in warning(second) and not warning(office)) is None:
        verdict(False, f"the second home is told {second.status().get('warnings')}")
first.ruin()
new_keys(first)
first.add(north)
first.start()
until(60, lambda: office.state(letter) == "delivered")
verdict(first.inbox() == [b"your results"] and not second.inbox() and not warning(office) and not warning(first),
        f"the homes have {first.inbox()} and {second.inbox()}, and the office sees {office.state(letter)}")
