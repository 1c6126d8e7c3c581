"""EX8, P8, NC16 (docs/guide.md, Keep a log; docs/page.md): erasing a conversation takes its rows in the export too, and it stays erased after a lost disk.

A home writes from its page to ana@clinic, and removes that conversation; the answer says that friends have the erasure. The export then has no row of it.
The home loses its disk, and catches up from all its friends. The control writes to the clinic itself, and not to a person there.
Right: the export still has no row of the erased conversation.
"""
import time

from record7_rig import CONTROL, api, covered, deliver, lose_disk, need, ok, private_namespaces, town, until, verdict, whole

private_namespaces()
home, clinic, friend = town("home-clinic", "home-friend", "clinic-friend")
clinic.cli("person", "add", "ana")
other = "clinic" if CONTROL else "ana@clinic"
ok(api(home, "/v1/conversations", b"", method="PUT"))
sent = {deliver(home, other, f"private {i}", path="conversations") for i in range(3)}
time.sleep(4)
need("the erasure has copies", ok(api(home, f"/v1/conversations/{other}", method="DELETE"))["copies"] > 1)
need("the rows are erased", not [row for row in ok(api(home, "/v1/export")) if row["id"] in sent])
covered(home)

lose_disk(home)
home.start()
need("the home catches up", until(60, lambda: whole(home)))
back = [row for row in ok(api(home, "/v1/export")) if row["id"] in sent]
verdict(not back, f"{len(back)} of 3 erased messages to {other} are back in the export" + "".join(f", as {r['direction']} to {r['to']!r}, {r['state']}" for r in back[:1]))
