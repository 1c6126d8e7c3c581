"""BU5, BU7, BU11: a program that keeps its cursor gets each bulletin as it comes. No fault, and no lost disk.

Steps: an office has five bulletins in force. A home that has never had one comes on, over a link with a delay of 0.2 s. While it is being given them,
the office replaces the fifth. Ten seconds later, when the home has them all, the office replaces the first with "evacuate now".
Right: the home's follower gets "evacuate now" within 30 s.
FAULT_CONTROL=1: the fifth is replaced only once the home has it.
"""
import os
import urllib.parse

from handrig import Node, Wire, befriend, private_namespaces, until, verdict

private_namespaces()
from warnings_rig import Follower, allow, board, need

office, mast, home = Node("office"), Node("mast"), Node("home")
befriend(office, mast)
Wire(office, home, delay=0.2)
office.start(), mast.start()
need(until(30, mast.ready) is not None, "the office links")
allow(office)


def cry(text: str, replaces: str = "") -> str:
    code, said = office.call("/v1/bulletins?for=1h" + f"&replaces={replaces}" * bool(replaces), text.encode())
    need(code == 202, f"a bulletin gets {code} {said}")
    return str(said["id"])


ids = [cry(f"notice {i}") for i in range(5)]
home.start()
follower = Follower(home)
need(until(40, lambda: follower.read() and len(follower.texts) >= (5 if os.environ.get("FAULT_CONTROL") else 1)), "bulletins begin to arrive")
cry("notice 4, corrected", ids[4])
until(10, lambda: follower.read() and False)
need("notice 4, corrected" in follower.texts, "the correction arrives")
cry("evacuate now", ids[0])
took = until(30, lambda: follower.read() and "evacuate now" in follower.texts)
if took is None:
    print("with its cursor:", home.call("/v1/bulletins?after=" + urllib.parse.quote(follower.cursor)), "\nwith none:", board(home))
    more = until(110, lambda: follower.read() and "evacuate now" in follower.texts) if os.environ.get("FAULT_CASE") == "whole" else None
    verdict(False, f"the follower got it after {30 + more} s" if more is not None else "the follower lacks it after 30 s")
verdict(True, f"the follower got it after {took} s")
