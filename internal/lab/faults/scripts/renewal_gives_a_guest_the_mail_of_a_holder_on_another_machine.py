"""PE6, PE8 (docs/people.md): a guest's link "opens only her own mail", and a name's next holder "gets none of the old mail".

1. A shelter is cut off from its friend. It adds a guest called Ana, who gets a private letter from the shelter's nurse. Its power supply dies.
2. Its backup is restored on a spare, which has never heard of her. Another guest is added as Ana, by POST /v1/people/ana, and gets a letter.
3. The first machine is mended. The owner stops the spare, runs `echo > restored` in the first machine's folder, and starts that. It catches up,
   and rightly lists the second Ana, and the first one's mail as lost-ID. The owner runs `person renew ana` to give the second Ana a link.

Right: that link opens her own letter, and not the first Ana's. No friend is given up, and no disk is lost.
FAULT_CONTROL=1: the owner first deletes the first Ana's token file. FAULT_CASE=plain: the first machine is just switched on.
FAULT_CASE=slow: the second Ana is added by `person add`, and the spare's date is a day behind.
"""
from handrig import private_namespaces, tmp, verdict

private_namespaces()
from warn7_rig import CASE, CONTROL, covered, deliver, inbox, need, people, start_at, text, town, whole

friend, shelter, clinic = town("friend", "shelter clinic")
backup = shelter.backup()
covered(shelter)
friend.stop()
shelter.cli("person", "add", "ana")
deliver(shelter, "ana@shelter", b"first Ana: your test was positive")
shelter.kill()

first_machine, shelter.dir = shelter.dir, tmp() / "spare"
shelter.cli("restore", backup)
friend.start()
start_at(shelter, -86400) if CASE == "slow" else shelter.start()
whole(shelter)
shelter.cli("person", "add", "ana") if CASE == "slow" else need(shelter.call("/v1/people/ana", b"")[0] == 200, "she is added")
deliver(clinic, "ana@shelter", b"second Ana: your insulin is here")
covered(shelter)
shelter.stop()

shelter.dir = first_machine
if CASE != "plain":
    (shelter.dir / "restored").write_text("\n")
shelter.start()
whole(shelter)
covered(shelter)
print("before the renewal:", {name: [text(m) for m in shelter.call(f"/v1/inbox?person={name}")[1]["messages"]] for name in people(shelter)})
if CONTROL:
    (shelter.dir / "person-ana.toml").unlink()
token = shelter.cli("person", "renew", "ana").split()[0]
seen = [text(m) for m in inbox(shelter, token) or []]
verdict(seen == ["second Ana: your insulin is here"], f"the second Ana's new link opens {seen}, and the shelter lists {sorted(people(shelter))}")
