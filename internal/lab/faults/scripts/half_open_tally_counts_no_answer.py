"""docs/bulletins.md: a roll call counts each name's latest answer.

A home writes to a clinic, whose program reads with a cursor and acknowledges nothing. The clinic loses its disk while one friend
is off. The program reads on, so the home's new mail is let in. The clinic asks who is safe, and the home calls for help.

Right: the tally has that answer, also once the node is whole. FAULT_CONTROL=1 leaves the friend on.
"""
import base64
import json

from handrig import private_namespaces, until, verdict

private_namespaces()
from half_open_rig import Town
from people_rig import deliver, inbox, need

town = Town()
clinic, home = town.clinic, town.home
deliver(home, clinic.name, [b"before the flood"])
cursor = inbox(clinic)[1]
town.drown()
need(clinic.call("/v1/inbox?after=" + cursor)[0] == 200, "the program reads on")
status, alert = clinic.call("/v1/alerts?ask=Safe,Help", json.dumps({"list": home.name, "body": base64.b64encode(b"are you safe?").decode()}).encode())
need(status == 202 and until(30, home.inbox) is not None, f"the question arrives: {alert}")
deliver(home, clinic.name, [b"Help"], "reply_to=" + inbox(home)[0][0]["id"])
tallies = [clinic.call("/v1/alerts/" + alert["id"])[1].get("answers")]
town.become_whole()
tallies.append(clinic.call("/v1/alerts/" + alert["id"])[1].get("answers"))
verdict(tallies == [{"Safe": 0, "Help": 1}] * 2, f"half open and then whole, the tally says {tallies}")
