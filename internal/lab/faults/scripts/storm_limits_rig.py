"""Says which breaches in a record of storm_rig.py meet a limit of docs/promises.md or an entry of docs/known-issues.md.

Each rule names the breaches that it can explain, and needs the faults that the manual names. It reads no disk, so it goes by what may have happened.
"""
from __future__ import annotations

from typing import TYPE_CHECKING

from storm_record_rig import FOREVER, LOSSES, STRAY

if TYPE_CHECKING:
    from storm_check_rig import Letter

UNKNOWN, EARLY, STUCK = "D5/D6", "B2 failed before", ("B6/T4/T2", "T2/T3/T4", "HO4")
FORGOTTEN = ("D7 a state went back", "D12", "PE7 the last word", "EX4 the export has a wrong delay", "I8/D7", "P4/P12", "P1 ", "D11 the outbox lacks")  # the sender has lost an outcome
UNREAD = ("B2/D2", "C1/K3", "RD1 a reader missed", "RD1/RD2", "FW3/FW9", "PE7 the last word")  # the destination has lost an entry or a refusal
UNDONE = {"RD5": "reader", "MU1": "mute", "RD1/FW9": "ack"}  # a node has lost a change to its tables, which such a call made
REPEATED = ("C2 a reader with a cursor", "C4", "EX4 the export has a wrong date")


class Limits:
    def __init__(self, by: dict) -> None:
        self.by, self.faults, self.friends = by, by["fault"], by["setup"][0]["friends"]
        self.losses = [f for f in self.faults if f["kind"] in LOSSES]

    def losses_at(self, n: str, s: float, e: float) -> list[dict]:
        return [f for f in self.losses if f["n"] == n and f["s"] < e and f["whole"] > s]

    def lost_friends(self, loss: dict, since: float = 0) -> set[str]:
        """Those whose copies of what that node wrote from `since` on did not come back to it."""
        near = [f for f in self.faults if f.get("n") in self.friends[loss["n"]] and f["s"] < loss["whole"] and not (f["kind"] == "gone" and f["s"] + 5 < since)]
        return {f["n"] for f in near if f["kind"] in ("gone", "withdraw") or f["kind"] in LOSSES and f["whole"] > loss["s"] - 30} | {loss.get("friend")} - {None}

    def loses_history(self, loss: dict) -> bool:
        return bool(loss["kind"] == "restore" or loss.get("restored") or self.lost_friends(loss))

    def cut_off(self, n: str, s: float, e: float) -> set[str]:
        """The friends that may have been out of its reach at some time from `s` to `e`."""
        on = [f for f in self.faults if f["s"] < e and f["e"] + 5 > s]
        return {x for f in on for x in [f.get("n"), *(x for way in f.get("ways", []) if n in way for x in way)] if x in self.friends[n]}

    def may_be_lost(self, offer: dict, until: float) -> bool:
        return any(offer["s"] < f["e"] and offer["copies"] <= 1 + len(self.lost_friends(f, offer["s"])) and (offer["copies"] > 1 or not self.covered(f["n"], offer["e"], f["s"]))
                   for f in self.losses if f["n"] == offer["n"] and f["s"] < until)

    def may_be_undone(self, call: str, n: str, since: float, until: float) -> bool:
        """Whether the answer to such a call counted no more copies than were then lost."""
        return any(x["n"] == n and x["status"] == 200 and since < x["e"] and x.get("copies") and self.may_be_lost(x, until) for x in self.by[call])

    def may_go_anew(self, offer: dict, until: float) -> bool:
        """Whether a repeat of an accepted offer, answered by `until`, may take a new place in the order."""
        return self.may_be_lost(offer, until) or any(offer["s"] < f["e"] and self.was_half_open(f) for f in self.losses_at(offer["n"], offer["s"], until))

    def covered(self, n: str, s: float, e: float) -> bool:
        return any(x["n"] == n and x["covered"] and s < x["s"] < e for x in self.by["look"])

    def may_lack_copies(self, n: str, s: float, e: float, until: float, copied: bool = False) -> bool:
        """Whether what a node wrote between `s` and `e` may have been only on disks that were lost by `until`. `copied` says that a friend had it."""
        for f in self.losses_at(n, s, until):
            lost, out = self.lost_friends(f, s), self.cut_off(n, s, min(e, f["s"]))
            few = set(self.friends[n]) <= lost | out and (lost or not copied and not self.covered(n, e, f["s"]))
            if s < f["e"] and (len(lost) > 1 or few or lost and e > f["s"] - 3):
                return True
        return False

    def explain(self, promise: str, m: Letter | str, t: float, letters: dict) -> str | None:
        is_ = lambda *kinds: promise.startswith(kinds)
        if is_("BU7 an ended") and len(self.friends[m]) > 1:
            return "A bulletin that has just been replaced can come out of order"
        if isinstance(m, str):
            undone = any(is_(kind) and self.may_be_undone(call, m, 0, t) for kind, call in UNDONE.items())
            return "The last copy" if undone and any(self.lost_friends(f) or not f.get("links", 1) for f in self.losses_at(m, 0, t)) and self.may_lack_copies(m, 0, t, t) else None
        start = min(x["s"] for x in m.tries)
        if is_("P1 ") and m.unknown:  # the label may have been shown before the loss
            t = max(t, m.unknown)
        at_src, at_dst = self.losses_at(m.src, start, t), self.losses_at(m.to, start, t)
        words = {o[2] for o in m.seen}
        alone = any(x["status"] == 202 and self.may_be_lost(x, t) for x in m.tries) or m.alert and self.may_lack_copies(m.src, start, start + 1, t)
        if alone and (is_(UNKNOWN, "I6 after a lost disk") or is_("D7 a final state changed", "P1 ") and "unknown" in words and not {"delivered", "expired"} <= words):
            return "The last copy"
        if is_(*FORGOTTEN) and self.may_lack_copies(m.src, start, min(m.settled, t), max(t, m.open_until)):
            return "The last copy"
        if is_(*UNREAD) and self.may_lack_copies(m.to, start, min([m.delivered, m.for_nobody, t, *m.reads]), t, copied=is_("B2/D2") and m.src != m.to):
            return "The last copy"
        if is_("C4") and self.may_lack_copies(m.to, m.reads[0], t, t) and self.may_be_undone("ack", m.to, m.reads[0], t):
            return "Done alone"
        if is_(*REPEATED) and m.src == m.to and len(m.tries) > 1 and (alone or self.may_lack_copies(m.src, start, m.tries[0]["e"], t)):
            return "Done alone"
        if is_("I3") and (first := next((x for x in letters.values() if x.tag == m.tries[0]["key"]), None)) and any(x["status"] == 202 and self.may_be_lost(x, t) for x in first.tries):
            return "Done alone"
        if is_("CO3 a courier in reach did not bring it (after") and self.is_gone(m.src) and any(map(self.loses_history, self.losses_at(m.to, 0, t))):
            return "Lost history"  # its second trip needs the sender
        if is_(UNKNOWN):
            may_have_left = lambda f: start < f["e"] or m.couriers or m.unasked
            if any(self.loses_history(f) and may_have_left(f) for f in at_dst) or any(self.loses_history(f) and start < f["e"] for f in at_src):
                return "Lost history"
            if any(start < f["e"] and self.was_half_open(f) for f in at_dst) and min(m.cancel, m.soonest) < t:
                return "Passed while half open"
            if STRAY in (m.src, m.to) and any(f["kind"] == "withdraw" and f["s"] < t for f in self.faults):
                return "New keys"
            near = [m.to, *self.friends.get(m.to, [])]
            restarted = {x["n"] for x in self.by["start"] if self.by["setup"][0]["s"] + 5 < x["s"] < t}
            if m.couriers and set(near) <= restarted and all(any(self.losses_at(n, 0, t) for n in names) for names in (near, self.couriers_of(m))):
                return "A carried message can be unknown though neither end lost a disk"
        if is_("T2/T3/T4") and m.couriers and "unconfirmed" in words and any(map(self.is_gone, self.couriers_of(m))):
            return "A failed message stays unconfirmed while its courier is away"
        if is_(*STUCK) and any(start < f["e"] and self.was_passed(m, f, letters) for f in at_src):
            return "Passed while half open"
        if is_(*STUCK, "RO3") and m.role and any(start < f["e"] and self.members_had_later_mail(m, f, t, letters) for f in at_src):
            return "A letter in doubt goes to no member that has had later mail"  # docs/roles.md
        if is_("B6/T4/T2", "RO3") and m.role and self.losses_at(m.src, 0, t) and any(
                x.role and x.src == m.src and x.start <= m.start and x.settled > t and x.tries[0]["key"] and not x.tries[0].get("stamp") for x in letters.values()):
            return "After the sender has lost its disk, a key with no stamp waits for every member"
        if is_(EARLY) and m.person == "guest" and any(x["n"] == m.to and x["did"] == "add" and x["s"] - 1.5 < m.end and m.start < x["e"] + 1.5 for x in self.by["tenancy"]):
            return "A letter expires if the clocks cannot show which holder it is for"  # docs/people.md
        return None

    def was_half_open(self, loss: dict) -> bool:
        if "half_open" not in loss:
            loss["half_open"] = any(x.get("partial") and x["n"] == loss["n"] and loss["s"] < x["e"] < loss["whole"] + 6 for x in self.by["page"] + self.by["offer"])
        return loss["half_open"]

    def members_had_later_mail(self, m: Letter, loss: dict, until: float, letters: dict) -> bool:
        later = {x.to for x in letters.values() if x.src == m.src and loss["s"] < x.end and m.start < x.start < until}
        return set(self.by["setup"][0]["members"]) - {m.src} <= later

    def couriers_of(self, m: Letter) -> set[str]:
        """Those that its sender may have used, and those to which they pass it."""
        plan = self.by["setup"][0]["plan"]
        first = {*self.friends[m.src], *plan[m.src]["named_couriers"]}
        return first | {name for n in first for name in plan[n]["named_couriers"]}

    def is_gone(self, n: str) -> bool:
        return any(f.get("n") == n and f["e"] == FOREVER for f in self.faults)

    def was_passed(self, m: Letter, loss: dict, letters: dict) -> bool:
        return any((x.src, x.to) == (m.src, m.to) and x.ok and x.ok.get("partial") and loss["s"] < x.end < loss["whole"] for x in letters.values())
