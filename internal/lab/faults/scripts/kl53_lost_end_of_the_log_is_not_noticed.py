"""KL53. The brief: an accepted message "is never silently lost". Promise 8: "An old, damaged or empty disk gives no wrong answer."

A clinic on an ext4 card gets a letter, which is `delivered`, and accepts one with `copies: 2`. Ten seconds later a blackout stops the town,
and spoils the sectors of the card that were written last. Power returns to the clinic and to a friend that was off, and not yet to the one with the copies.

Right: it answers 503, says that its inbox is partial, or else shows both letters, and it does not deny the accepted one. Once harbor is on, it has all three.
FAULT_CONTROL=1 has the same damage, but Linux has written everything out before the blackout.
"""
import time

from handrig import befriend, private_namespaces, sh, until, verdict

private_namespaces()
from guards_rig import shut_down
from limits_rig import Card, off, offer
from operator_rig import CONTROL, Host, boot, deliver, need

clinic, harbor, school = Host("clinic"), Host("harbor"), Host("school")
befriend(clinic, harbor)
befriend(clinic, school)
card = Card(clinic)
boot(clinic, harbor, school)
off(school)
deliver(harbor, clinic, [b"hello"])
time.sleep(3)
sh("sync", "-f", clinic.dir)
deliver(harbor, clinic, [b"boil the water".rjust(1500)])
accepted = offer(clinic, school, b"need insulin", key="order-41")
need(accepted["copies"] == 2, "harbor has no copy")
time.sleep(10)
if CONTROL:
    sh("sync", "-f", clinic.dir)
shut_down(clinic.dir)
clinic.kill()
harbor.kill()
sh("umount", clinic.dir)
with card.file.open("r+b") as raw:
    content = raw.read()
    need(content.count(b"boil the water") == 1, "the letter is not on the card once")
    sector = content.index(b"boil the water") // 512 * 512
    raw.seek(sector)
    raw.write(bytes(4096 - sector % 4096))
card.mount()
clinic.start()
school.start()
until(20, clinic.is_open)
time.sleep(3)
code, page = clinic.call("/v1/inbox")
honest = code == 503 or code == 200 and (page.get("partial", False) or len(page["messages"]) == 2)
state = clinic.state(accepted["id"])
print(clinic.said("damage", "from all friends"))
harbor.start()
whole = until(60, lambda: len(clinic.unread() or []) == 2 and clinic.state(accepted["id"]) == "delivered") is not None
verdict(honest and state != "no_such_id" and whole, f"without harbor the inbox answers {code}, truly: {honest}, and the accepted letter is {state}; with harbor all is back: {whole}")
