"""docs/page.md: read and sent messages take an eighth of the disk, for all pages together.

1. A shelter's data/ has 16 MiB. 200 people have their pages.
2. One after another, each sends her family one photo from her page. Each is delivered before the next is sent.
3. A home sends the shelter a letter with a photo.

Right: every photo is taken and the letter arrives, since nothing is pending and the inbox is empty.
FAULT_CONTROL=1: one person sends all 200 photos.
"""
import os

from handrig import Node, befriend, private_namespaces, sh, until, verdict

private_namespaces()
from disks_rig import tmpfs
from strain_rig import CONTROL, add_people, api, beside, mail, need, offer, read_and_ack, up

home, shelter = Node("home"), Node("shelter")
befriend(home, shelter)
disk = tmpfs(shelter, 16)
up(home, shelter)
beside(read_and_ack, home)
people = add_people(shelter, 200)
need({api(shelter, "PUT", f"/v1/conversations?person={person}")[0] for person in people} == {200}, "the pages start")

sent = 0
for person in [people[0]] * 200 if CONTROL else people:
    photo, path = os.urandom(60_000), f"/v1/conversations/home?type=image/jpeg&person={person}"
    if until(45, lambda: api(shelter, "POST", path, photo, key=f"page-{sent}")[0] == 202) is None:
        break
    sent += 1
    need(until(30, lambda: mail(shelter).get("pending") == 0), "the photo is delivered")
letter = offer(home, "shelter", os.urandom(60_000))
until(45, lambda: home.state(letter) == "delivered")
state = mail(shelter)
print(f"{state['pending']} pending, {state['unread']} unread;", shelter.status()["warnings"])
verdict(sent == 200 and home.state(letter) == "delivered",
        f"{sent} of 200 photos were taken, data/ takes {sh('du', '-sk', disk).split()[0]} of 16384 KiB, and the letter is {home.state(letter)}")
