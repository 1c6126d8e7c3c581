"""docs/tokens.md: "A revoked token stays revoked, even after a restore. After a lost disk, older tokens get 503 for mail and for any change until
the node has caught up." It is what is left of revoked_token_gives_up_the_friend_that_knows_of_it, and has the same steps 1 and 2.

The machine is put back from the image, with an empty data disk that is read-only. The friend that knows of the revocation is off.
The revoked token removes that friend, and adds one of its own choice.

Right: it changes no friend.
FAULT_CASE=full has a data disk that is full. FAULT_CONTROL=1 has one that takes writes.
"""
import os
import shutil
import time

from handrig import befriend, private_namespaces, sh, tmp, until, verdict

private_namespaces()
from keep7_rig import Home, covered
from strain_rig import CONTROL, api, need, stop, up, wipe

home, left, right = nodes = [Home(name) for name in ("home", "left", "right")]
befriend(home, left)
befriend(home, right)
up(*nodes)
token = home.cli("token", "add", "phone", "--can", "read,friends").split()[-1]
covered(home)
stop(home)
sh("cp", "-a", home.dir, tmp() / "image")
up(home)
stop(left)
home.cli("token", "revoke", "phone")
need(api(home, "GET", "/v1/inbox", token=token)[0] == 401, "the token is revoked")
time.sleep(5)
covered(home)
stop(home)
stop(right)
shutil.rmtree(home.dir)
sh("cp", "-a", tmp() / "image", home.dir)
wipe(home)
(home.dir / "data").mkdir(exist_ok=True)
full = os.environ.get("FAULT_CASE") == "full"
sh("mount", "-t", "tmpfs", "-o", "rw" if CONTROL else "size=4k" if full else "ro", "tmpfs", home.dir / "data")
if full and not CONTROL:
    (home.dir / "data" / "junk").write_bytes(bytes(4096))
left.start()
home.start()
need(until(20, home.status), "the node is on")
time.sleep(3)
card = Home("stranger").cli("friend", "card", "--address", "127.0.0.1:9")
gave = api(home, "POST", "/v1/friends/right/give-up", b"", token)
removed, added = api(home, "DELETE", "/v1/friends/right", None, token)[0], api(home, "POST", "/v1/friends", card.encode(), token)[0]
print("give-up:", gave)
verdict(sorted(home.links()) == ["left", "right"], f"the revoked token's removal gets {removed}, and its new friend {added}. The friends are now {sorted(home.links())}")
