"""Checks the record of storm_rig.py against the promises."""
from __future__ import annotations

import bisect, itertools, json
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

from storm_record_rig import CHOICES, CODES, FINAL, FOREVER, INF, LOSSES, ROLE, STRAY, word
from storm_limits_rig import Limits
from storm_services_rig import check_services, resolve_roles


def load(folder: Path) -> list[dict]:
    events = [json.loads(line) for path in sorted(folder.glob("*.jsonl")) for line in path.open() if line.endswith("\n")]
    for path in folder.glob("*.log"):
        events += [{"k": "panic", "n": path.stem, "s": 0, "text": line} for line in path.open(errors="replace") if line.startswith(("panic", "fatal error"))]
    return events


class Letter:
    def __init__(self, src: str, to: str, tag: str, sum: str) -> None:
        self.src, self.to, self.tag, self.sum = src, to, tag, sum
        self.tries, self.ids, self.seen, self.reads, self.cancel, self.alert = [], set(), [], [], INF, None
        self.couriers = self.unasked = False
        self.for_nobody = INF  # when its sender was first told that there is no such person

    def sum_up(self, may_go_anew: Callable[[dict, float], bool]) -> None:
        """It was taken between `start` and `end`, by one of `maybe`. `end` is infinite if no answer said so.
        After its sender's lost disk, a repeat may have taken a new place."""
        self.who, self.person = self.tries[0].get("who", ""), self.tries[0].get("person", "")
        self.role = self.tries[0].get("role")
        self.writer = "guest" if self.who.startswith("guest") else self.who
        accepted = sorted((t for t in self.tries if t["status"] == 202), key=lambda t: t["e"])
        self.ok = next((t for t in accepted if t is accepted[-1] or not may_go_anew(t, accepted[-1]["e"])), None)
        self.end = self.ok["e"] if self.ok else INF
        self.maybe = [t for t in self.tries if t["status"] in (0, 202, 500) and t["s"] <= self.end]
        self.start = min((t["s"] for t in self.maybe), default=INF)
        self.soonest = min((t["s"] + t["deadline"] for t in self.maybe), default=INF)
        self.latest = self.end + max((t["deadline"] for t in self.maybe), default=0)


def overtaker(newest: dict, m: Letter, taken: float) -> Letter | None:
    """Notes that a reader got `m`, and returns a later letter that it had before. Mail to a member's own name may pass mail to its role."""
    later = [x for role in {m.role, ROLE} if (x := newest.get((m.src, role))) and taken < x.start]
    if m.start < INF and m.start >= getattr(newest.get((m.src, m.role)), "start", 0):
        newest[m.src, m.role] = m
    return later[0] if later else None


def check_features(by: dict, letters: dict, by_id: dict, flag: Callable, tested: Counter, troubled: Callable, piece: Callable) -> None:
    """The promises on fields, people, readers, forwards, conversations, couriers, waiting_for, roll calls and bulletins."""
    setup = by["setup"][0]
    t0, plan, friends, settled, faults = setup["s"], setup["plan"], setup["friends"], by["calm"][-1]["ok"], by["fault"]
    gone = {f["n"] for f in faults if f["e"] == FOREVER}
    DISK = ("full", "readonly", "eio", "freeze")

    def hit(names: Sequence[str], kinds: Sequence[str], s: float, e: float) -> bool:
        return any(f.get("n") in names and f["kind"] in kinds and f["s"] < e and f["e"] > s for f in faults)

    def restarted(n: str, s: float, e: float) -> bool:
        return any(f.get("n") == n and f["kind"] not in ("pause", "clock", "refriend") and f["s"] < e and f["e"] + 5 * (f["kind"] in DISK) > s for f in faults)

    # An alert takes its place in the order, and begins to age, when it gets 202.
    begun = {x["tag"]: x["e"] for x in reversed(by["alert"]) if x["status"] == 202}
    for m in letters.values():
        m.taken = begun.get(m.tag, m.end)

    # What each reader of each desk was shown: (start, end, row), in order. A guest is a desk, and a visitor or a forward a reader.
    shown, drained = defaultdict(list), defaultdict(list)
    for x in sorted(by["page"] + by["visit"], key=lambda x: x["s"]):
        if x.get("role") != "peek":
            key = x["n"], x.get("guest", x["who"]), x.get("reader", "")
            shown[key] += [(x["s"], x["e"], row) for row in x["rows"]]
            drained[key] += [x["s"]] * (not x["rows"] and not (x.get("partial") and key[2].startswith("visitor")))  # a new reader waits for the earlier mail
    for x in by["hook"]:
        tested["FW4"] += 1
        if not x["right"]:
            flag("FW4/FW8 wrong token or key", x["n"], "", x["s"])
        if x["kind"] == "message" and x["status"] == 204 and x["who"] != "retired":
            shown[x["n"], x["who"], "hook"].append((x["s"], x["e"], x["row"]))
    boxes, got = defaultdict(dict), defaultdict(dict)
    for key, rows in shown.items():
        (n, who, reader), newest = key, {}
        person = "guest" if who.startswith("guest") else who
        for s, e, (id, src, tag, total, _, _, age, more) in rows:
            if id in got[key]:
                if reader == "hook" and not restarted(n, got[key][id], e) and not hit([n, *friends[n]], LOSSES, got[key][id] - 60, e):
                    flag("FW8 forwarded twice, with no restart", by_id.get(id, n), f"at {e - t0:.2f}", e)
                elif (reader.startswith("visitor") or person == "guest") and not more.get("recovered"):
                    flag("C2 a visitor or guest with a cursor got it twice", by_id.get(id, n), f"{key} at {e - t0:.2f}", e)
                tested["FW8"] += reader == "hook"
                continue
            got[key][id] = e
            boxes[id].setdefault(who, e)
            if not (m := letters.get((tag, n))) or (m.src, m.sum) != (src, total) or m.ids and id not in m.ids or not m.maybe:
                flag("B3/D1/A4 a reader got a wrong or refused message", n, f"{key} {tag} from {src}", s)
                continue
            tested.update(("O16", "PE2", "PE4"))
            by_id.setdefault(id, m).ids.add(id)
            first = m.tries[0]
            want = {"type": first.get("type"), "reply_to": first.get("reply_to"), "ask": first.get("ask"), "person": m.person, "from_person": m.writer, "role": m.role}
            if {k: v for k, v in want.items() if v} != {k: v for k, v in more.items() if k not in ("recovered", "muted")}:
                flag("O16/PE4 wrong fields", m, f"{more} for {want}", e)
            if person != m.person:
                flag("PE2/B3 mail in another's inbox", m, f"for {m.person!r}, shown to {key}", e)
            if more.get("recovered") and not hit([n], LOSSES, 0, e):
                flag("C8 recovered, with no lost disk", m, "", e)
            if m.alert and age < (s - m.taken) * 0.98 - 1.5 and reader != "hook":
                flag("I6 an alert's age is too low", m, f"{age} at {s - t0:.2f}", e)
            tested["I14"] += bool(m.alert)
            if (later := overtaker(newest, m, m.taken)) and not more.get("recovered"):
                flag("I14 later mail passed an alert" if m.alert else "B5/FW8 a reader got mail out of order", m, f"{key}, after {later.tag}", e)
    acks = defaultdict(list)
    pages = {(x["n"], x["who"], x["reader"], x["number"]): x["e"] for x in by["page"]}
    for x in by["ack"]:
        acks[x["n"], x["who"], x["reader"]].append((x["s"], pages[x["n"], x["who"], x["reader"], x["page"]]))
    for n, own in plan.items():
        for who, desk in own["desks"].items():
            readers = desk["readers"] + ["hook"] * desk["hook"]
            everything = {id for (node, w, _), ids in got.items() if (node, w) == (n, who) for id in ids}
            for reader in readers if settled and n not in gone else []:
                tested["FW3" if reader == "hook" else "RD1"] += len(everything)
                for id in everything - set(got[n, who, reader]):
                    flag("FW3/FW9 a message was not forwarded" if reader == "hook" else "RD1 a reader missed what another got", by_id.get(id, n), f"{id} {who!r} {reader!r}", boxes[id][who] + 60)
    for x in (x for x in by["reader"] if x["did"] == "begin"):  # a new reader gets all that `default` had not begun to acknowledge
        n, key = x["n"], (x["n"], "", x["reader"])
        if drained[key]:
            made = min(y["e"] for y in by["visit"] if y["n"] == n and y.get("reader") == x["reader"])
            passed = max((upto for s, upto in acks[n, "", ""] if s < made), default=0)
            for id, e in got[n, "", ""].items():
                if passed < e < drained[key][-1]:
                    tested["RD2"] += 1
                    if id not in got[key]:
                        flag("RD1/RD2 a new reader missed a message", by_id.get(id, n), f"{x['reader']}, made by {made - t0:.2f}", drained[key][-1])
    removed = {(x["n"], x["reader"]): x["e"] for x in by["reader"] if x["status"] == 200}
    for x in (x for x in by["look"] if x["open"]):
        tested["RD7"] += 1
        own = plan[x["n"]]["desks"][""]
        if lacks := set(own["readers"][1:] + ["hook"] * own["hook"]) - set(x["readers"]):
            flag("RD1/RD7 a reader is gone", x["n"], str(lacks), x["s"])
        for name in x["readers"]:
            if removed.get((x["n"], name), INF) < x["s"]:
                flag("RD5 a removed reader is back", x["n"], f"{name}, removed at {removed.pop((x['n'], name)) - t0:.2f}", x["s"])
    for x in by["end"]:
        tested["RD1 freed"] += 1
        if settled and (x["unread"] or any(p["unread"] for p in x["people"])):
            flag("RD1/FW9 mail stays though every reader has acknowledged it", x["n"], str(x), x["s"])
        if {p["name"] for p in x["people"]} != set(plan[x["n"]]["desks"]) - {""}:
            flag("PE14/PE6 the wrong people at the end", x["n"], str(x["people"]), x["s"])

    # People.
    def renewing(x: dict) -> bool:
        return any(y["n"] == x["n"] and y["s"] < x["e"] and x["s"] < y["e"] + 1 for y in by["renewed"])

    for x in by["pry"]:
        tested["PE2 pry"] += 1
        if x["status"] == 200:
            flag("PE2/PE6 a token opened another's mail", x["n"], f"{x['who']} {x['answer']}", x["s"])
    for x in by["outcomes"] + by["outbox"]:
        for m in filter(None, (by_id.get(row[0]) for row in x["rows"])):
            if (m.src, m.who) != (x["n"], x["who"]) and (x["who"] or m.writer != "guest"):
                flag("PE2 another's message in the outbox or outcomes", m, x["who"], x["e"])
    refused = {(x["n"], x["who"], x["s"]) for x in by["offer"] if x["code"] == "no_such_person"}  # those are judged as offers
    for x in by["error"]:
        if x["code"] == "no_such_person" and (x["n"], x["who"], x["s"]) in refused:
            continue
        if x["who"] in plan[x["n"]]["desks"] and (x["code"] in ("no_such_person", "unauthorized") or x["code"] == "forbidden" and x["call"] not in ("bulletins", "health")):
            if not renewing(x):
                flag("PE14/TK5 a good token is refused", x["n"], f"{x['who']} {x['call']} {x['text']}", x["s"])
    stays = defaultdict(dict)
    for x in by["tenancy"]:
        stay = stays[x["n"]].setdefault(x["guest"], {"asked": x["s"], "from": INF, "to": INF, "gone": INF})
        stay |= {"gone": x["e"]} if x["did"] == "remove" and x["ok"] else {}
        stay |= {"from": x["e"]} if x["did"] == "add" and x["ok"] else {"to": min(stay["to"], x["s"])} if x["did"] == "remove" else {}

    def surely_has(m: Letter, s: float, e: float) -> bool:
        return m.person in plan[m.to]["desks"] or m.person == "guest" and any(stay["from"] + 1.5 < s and e < stay["to"] for stay in stays[m.to].values())

    def surely_lacks(m: Letter, s: float, e: float) -> bool:
        return m.person not in plan[m.to]["desks"] and not (m.person == "guest" and any(stay["asked"] < e and s < stay["gone"] for stay in stays[m.to].values()))

    def judge_absence(m: Letter, delivered: float) -> None:
        """Mail for a person whom the node does not have is not delivered, and its sender is told why. Nobody else is told that."""
        for t in (t for t in m.tries if t.get("code") == "no_such_person" and m.writer != "guest" and not renewing(t)):
            tested["PE7 at once"] += 1
            if m.to != m.src or surely_has(m, t["s"], t["e"]) or m.end < t["s"]:
                flag("PE7/I1 a good offer is refused as being for nobody", m, "", t["e"])
        if m.for_nobody < INF:
            tested["PE7"] += 1
            if m.to == "nobody" or m.arrived < INF or surely_has(m, m.start, m.for_nobody):
                flag("PE7 wrongly told that there is no such person", m, "", m.for_nobody)
        if m.to == "nobody" or not m.ok:
            return
        if delivered < INF and surely_lacks(m, m.start, delivered) or m.to == m.src and surely_lacks(m, m.start, m.end):
            flag("PE7 mail for nobody is accepted at its own node, or called delivered", m, "", delivered)
        for x in last_words.get(m, []) if settled and not {m.src, m.to} & gone else []:
            if m.for_nobody < INF and not x["for_nobody"]:
                flag("PE7 the last word does not say that there is no such person", m, "", x["e"])
            elif not x["for_nobody"] and m.cancel == INF and x["e"] < m.soonest and surely_lacks(m, m.start, x["e"]):
                flag("PE7 not told that there is no such person", m, "", x["e"])
    last_words = {by_id[x["id"]]: [x] for x in by["state"] if x["final"] and x["status"] == 200 and x["reason"] != "unknown"}
    for m in letters.values():
        where = {who: e for id in m.ids for who, e in boxes.get(id, {}).items()}
        m.arrived, m.shown_to = min([m.delivered, *where.values(), *m.reads[:1]]), set(where)
        if len(where) > 1:
            flag("B2/PE8 one message in two inboxes", m, str(sorted(where)), max(where.values()))
        if where and any(o[2] == "expired" for o in m.seen):
            flag("D3 expired, but a reader got it", m)
        judge_absence(m, m.delivered)
        if m.writer == "guest" and m.ok and m.person != "guest" and not where and settled and not {m.src, m.to} & gone and m.person in plan[m.to]["desks"] and not any(o[2] == "unknown" for o in m.seen):
            flag("PE6 a removed person's message never came", m)
        for who, stay in stays[m.to].items() if m.person == "guest" else ():
            tested["PE8"] += who in where
            if who in where and m.end < stay["asked"] - 1.5 and any(other["from"] < stay["asked"] for other in stays[m.to].values()):
                flag("PE8 a new person got older mail", m, f"{who} came at {stay['asked'] - t0:.2f}", where[who])
            if stay["from"] + 1.5 < m.start and who not in where and (m.arrived < max(drained[m.to, who, ""], default=0) or m.for_nobody < stay["to"]):
                flag("PE1/PE8 a person did not get her mail", m, f"{who} from {stay['from'] - t0:.2f} to {stay['to'] - t0:.2f}, shown to {sorted(where)}", stay["to"])

    # Conversations.
    talks = defaultdict(list)
    for x in by["talk"]:
        talks[x["n"], x["who"]].append(x)
    for (n, who), xs in talks.items():
        received, states, since, edition, cut = set(), {}, {}, set(), False
        for before, x in zip([xs[0], *xs], xs):
            edition, cut = (set(), False) if x["afresh"] else (edition, cut)
            edition, cut = edition | {row[1] for row in x["rows"]}, cut or any(row[0] == "gap" for row in x["rows"])
            since |= {row[1]: x["s"] for row in x["rows"] if row[0] in ("received", "sent") and row[1] not in since}
            if before["kept"] and not x["kept"] and not hit([n], LOSSES, before["s"], x["e"]):
                flag("P4/A8 the conversations are not kept, with no lost disk", n, repr(who), x["e"])
            elif not x["rows"] and (left := [since.pop(id) for id in set(since) - edition]) and not cut and not hit([n], LOSSES, min(left) - 5, x["e"]):
                flag("P4/A8 entries have left the conversations, with no gap", n, f"{who!r} {len(left)}", x["e"])
            for kind, id, other, state, body in x["rows"]:
                m = by_id.get(id)
                tested["P4"] += 1
                received |= {id} if kind == "received" else set()
                states |= {id: state} if kind in ("sent", "outcome") and state else {}
                if m and kind == "received" and (who not in boxes[id] and settled and n not in gone or other != (m.writer + "@") * bool(m.writer) + m.src or body != [m.tag, m.sum]):
                    flag("P4/PE2 a wrong entry in the conversations", m, f"{who!r} {other}", x["e"])
                if m and kind in ("sent", "outcome") and m.who != who:
                    flag("P4/PE2 another's sent message in the conversations", m, repr(who), x["e"])
                elif m and kind in ("sent", "outcome") and state in FINAL and {o[2] for o in m.seen if o[2] in FINAL} - {state}:
                    flag("P1 a wrong label in the conversations", m, f"{who!r} {state} at {x['e'] - t0:.2f}", x["e"])
        for id, e in got[n, who, ""].items() if settled and n not in gone else ():
            if id not in received and not hit([n], LOSSES + DISK, e - 90, e + 30) and not any(x["full"] or not x["kept"] and abs(x["s"] - e) < 10 for x in xs):
                flag("P4 the conversations lack a received message", by_id.get(id, n), repr(who), e)
        for m in letters.values() if settled and n not in gone else ():
            if (m.src, m.who) == (n, who) and m.ok and m.ok.get("say") and (last := [o[2] for o in m.seen if o[3] == "final"]) and states.get(m.ok["id"], "pending") != last[0]:
                dropped = who and any(row[0] == "gap" for x in xs for row in x["rows"])
                flag("P11 a person's conversations were cut, and lack an outcome" if dropped else "P4/P12 the conversations lack a sent message or its outcome", m, f"{who!r} {states.get(m.ok['id'])}")

    # Couriers, never_left and waiting_for.
    wishes = {x["id"] for x in by["wish"] if x["status"] in (0, 200, 500)}
    asks = lambda m, t: not m.alert and not m.role and (plan[m.src]["couriers"] if t.get("couriers") is None else t["couriers"])
    told = [(x, by_id.get(x["id"]), word(x), None, x.get("more", {})) for x in by["state"] if x["status"] == 200]
    told += [(x, by_id.get(row[0]), row[1], row[2], row[4]) for x in by["outbox"] for row in x["rows"]]
    once, carried = set(), defaultdict(dict)
    crowded = {x["n"] for x in by["look"] if x["used"] > 0.5}
    for m in letters.values():
        m.couriers, m.unasked = bool(m.ids & wishes) or any(asks(m, t) for t in m.tries), not plan[m.src]["ask_first"]

    def flag_once(promise: str, m: Letter, text: str, t: float) -> None:
        if (promise, m) not in once:
            once.add((promise, m))
            flag(promise, m, f"{text} at {t - t0:.2f}", t)
    for x, m, state, why, more in (t for t in told if t[1]):
        s, e = x["s"], x["e"]
        tested["O18"] += "never_left" in more
        if more.get("never_left") and (state != "unconfirmed" or m.arrived < INF or more.get("couriers") or m in carried and min(carried[m].values()) < s):
            flag_once("O18 never_left is false", m, str(more), e)
        if (more.get("couriers") or more.get("no_courier")) and not m.couriers:
            flag_once("CO5 couriers for a message that asked for none", m, str(more), e)
        for c in more.get("couriers", []):
            tested["CO6"] += 1
            m.carried = True
            carried[m][c] = min(e, carried[m].get(c, INF))
            if c in (m.src, m.to) or c not in friends[m.src] + plan[m.src]["named_couriers"] or plan[c]["carry_for"] == "nobody" or plan[c]["carry_for"] == "friends" and c not in friends[m.src]:
                flag_once("CO6 a courier that may not carry it", m, c, e)
        if not why:
            continue
        tested["D11 " + why] += 1
        near = [m.to, *friends.get(m.to, [])]
        dormant = any(f.get("n") in (setup["members"] if m.role else [m.to]) and f["kind"] in LOSSES and f["s"] < e and f["whole"] > m.start for f in faults)  # or behind such mail
        if why == "room" and not setup["small"] and m.to not in crowded and not dormant and not hit(near, DISK, s - 90, e):
            flag_once("D11 waits for room, and there is room", m, "", e)
        elif why == "friends" and m.arrived < INF:
            flag_once("D11 stopped by its destination, and arrived", m, "", e)
        elif why == "name" and m.to != "nobody" and m.start < s - 3 and m.to in piece(int(s))[0][m.src]:
            flag_once("D11 waits for a name that has been in reach for 30 s", m, "", e)
        elif why in ("friends", "room") and m.to == "nobody" or why not in ("name", "answer", "room", "turn", "friends", "copies", "history", "members"):
            flag_once("D11 a wrong waiting_for", m, why, e)
        if state == "pending" and m.ok and asks(m, m.ok) and m.end < s - 37 and any(f.get("n") == m.to and f["kind"] in ("shifts", "kill", "power") and f["s"] < s - 37 and f["e"] > e for f in faults):
            helpers = [c for c in friends[m.src] if c in piece(int(s))[0][m.src] & piece(int(s) - 5)[0][m.src] and plan[c]["carry_for"] != "nobody"]
            tested["CO2"] += bool(helpers)
            if helpers and m not in carried and not more.get("no_courier"):  # none is named while a pouch is being replaced
                flag_once("CO2 no courier after 35 s", m, str(helpers), e)
    cancels = {x["id"]: x["e"] for x in reversed(by["state"]) if x["cancel"] and x["status"] == 200}
    for m, holders in carried.items():
        dry = drained[m.to, m.person if m.person in plan[m.to]["desks"] else "", ""]
        tested["CO1"] += m.arrived < INF and hit([m.src], ["shifts"], m.arrived, m.arrived)
        for c, since in holders.items() if m.person not in ("guest", "ghost") and m.src != STRAY else ():
            for t in dry[bisect.bisect(dry, since + 32):bisect.bisect(dry, min(m.arrived - 7, m.cancel, m.soonest, m.settled))]:
                tested["CO3"] += 1
                if m.to in piece(int(t))[0][c]:
                    flag_once("CO3 a courier in reach did not bring it" + " (after a lost disk at the destination)" * hit([m.to], LOSSES, 0, t), m, f"{c} has it since {since - t0:.2f}; not there", t)
            for t in (o[0] for o in m.seen if o[2] in ("pending", "unconfirmed") and o[3] in ("sent", "outbox") and o[0] > max(m.arrived, since) + 33):
                tested["CO3 receipt"] += 1
                if c in piece(int(t))[0][m.src] and any(m.to in piece(u)[0][c] for u in range(int(max(m.arrived, since + 32)), int(t) - 30)):
                    flag_once("CO3 a courier in reach did not bring the receipt", m, c, t)
        absent = max(dry[:bisect.bisect(dry, m.arrived - 7)], default=0) if m.arrived < INF and m.person != "guest" else 0  # it had not come by then
        tested["CO7"] += m.latest < m.settled
        if absent > m.latest + 3 and not hit([m.to, *friends[m.to]], DISK + ("pause",), m.latest - 3, absent):
            flag_once("CO7 a carried message came after its deadline", m, "not there", absent)
        tested["CO8"] += m.cancel < m.settled
        cancel = min((cancels.get(id, INF) for id in m.ids), default=INF)
        if absent > cancel + 10 and any(set(holders) | {d for c in holders for d in plan[c]["named_couriers"]} <= piece(u)[0][m.src] for u in range(int(cancel) + 10, int(absent))):
            flag_once("CO8 a message came though its couriers were in reach after its cancel", m, "not there", absent)

    # Roll calls. A name's answer is the last that is known to have come, or a later one.
    answers, alerts = defaultdict(list), {x["id"]: x for x in by["alert"] if x["id"]}
    for m in sorted(letters.values(), key=lambda m: m.start):
        if m.maybe and m.tries[0].get("choice") in CHOICES:
            answers[m.tries[0]["question"], m.src].append(m)
    stopped = {x["id"] for x in by["stop"]}
    for x in by["alerted"]:
        a = alerts[x["id"]]
        tested["BU19"] += bool(a["ask"])
        if x["status"] == 404 and a["ask"] and x["id"] not in stopped and x["e"] < a["s"] + a["deadline"] and not all(answers[a["tag"], name] for name in a["names"]):
            flag_once("BU19 a roll call that awaits answers is gone", letters[a["tag"], a["names"][0]], x["id"], x["e"])
        if x["status"] == 200 and sum(x["counts"][:2]) and x["s"] > begun[a["tag"]] + a["deadline"] + 2 and not troubled(x["n"], x["s"] - 2, x["e"]):
            flag_once("T1/I6 an alert is under way past its deadline", letters[a["tag"], a["names"][0]], x["id"], x["e"])
    for x in (x for x in by["alerted"] if x["status"] == 200 and x["ask"]):
        if Counter(filter(None, x["answers"])) != +Counter(x["tally"][0] or {}) or sum(map(bool, x["answers"])) + (x["tally"][1] or 0) + (x["tally"][2] or 0) != len(x["who"]):
            flag("BU16 wrong counts", x["n"], f"{x['id']} {x['tally']} {x['answers']}", x["s"])
        if (ranks := [1 if a == CHOICES[0] else 0 if a else 2 if w[2] == "delivered" else 3 for w, a in zip(x["who"], x["answers"])]) != sorted(ranks):
            flag("BU16 wrong order", x["n"], x["id"], x["s"])
        for (name, *_), said in zip(x["who"], x["answers"]):
            given = answers[alerts[x["id"]]["tag"], name]
            sure = [m for m in given if m.arrived < x["s"]][-1:]
            allowed = {m.tries[0]["choice"] for m in given if m.start < x["e"] and (m.arrived < INF or not settled) and (not sure or m.end >= sure[0].start)} | (set() if sure else {""})
            tested["BU14/BU15"] += bool(sure)
            if said not in allowed:
                flag_once("BU14/BU15 a wrong answer in the tally", (sure or given or [letters[alerts[x["id"]]["tag"], name]])[0], f"{x['id']} says {said!r}, not {allowed}", x["e"])

    # Bulletins.
    cries, ends = defaultdict(list), defaultdict(list)
    for x in by["cry"]:
        cries[x["tag"]] += [x] * (x["status"] in (0, 202, 500) and x["did"] != "withdraw")
        ends[x["old"]] += [x] * (x["status"] in (0, 200, 202, 500))
        if x["status"] in (400, 403) or len({y["id"] for y in cries[x["tag"]]} - {None}) > 1:
            flag("BU2/BU10 a good bulletin is refused, or a repeat has another id", x["n"], str(x), x["s"])
    news = {x["id"]: cries[x["tag"]] for x in by["cry"] if x["id"]} | {row[0]: cries[row[2]] for x in by["board"] for row in x["rows"]}
    news = {id: {"n": xs[0]["n"], "s": xs[0]["s"], "e": min([x["e"] for x in xs if x["status"] == 202] or [xs[-1]["e"] + 30]), "life": xs[0]["life"], "sum": xs[0]["sum"], "tag": xs[0]["tag"]}
            for id, xs in news.items() if xs}
    boards, had = defaultdict(list), defaultdict(dict)
    for x in by["board"]:
        boards[x["n"]].append(x)
        for id in x["force"]:
            had[id].setdefault(x["n"], x["e"])
    for n, xs in boards.items():
        seen, newest, over = set(), {}, {}
        for x in xs:
            for id, src, tag, total, age, left in x["rows"]:
                tested["BU7"] += 1
                if not (b := news.get(id)) or (b["n"], b["sum"]) != (src, total):
                    flag("BU2 a bulletin that nobody sent", n, tag, x["s"])
                    continue
                if tag in seen or b["e"] < newest.get(src, 0):
                    late = "BU7 an ended bulletin out of order" if any(y["s"] < x["e"] for y in ends[id]) else "BU7 a bulletin out of order"
                    flag("BU7 a bulletin came twice" if tag in seen else late, n, tag, x["e"])
                if not x["s"] - b["e"] - 1.5 <= age <= x["e"] - b["s"] + 1.5 or abs(age + left - b["life"]) > 0.1:
                    flag("BU11 a bulletin's age is wrong", n, f"{tag} {age} of {x['e'] - b['s']:.2f}", x["e"])
                seen.add(tag)
                newest[src] = max(b["s"], newest.get(src, 0))
            for id, b in news.items():
                problem, in_reach = "", lambda: piece(int(x["s"]))[0][n]
                if id in x["force"]:
                    tested["BU4"] += 1
                    ended = min((y["e"] for y in ends[id] if y["status"] in (200, 202)), default=INF)
                    problem = ("BU7 in force, and never given to the cursor" if b["tag"] not in seen else "BU4 in force past its time" if x["s"] > b["e"] + b["life"] + 2 else
                               "BU4 a bulletin came back" if id in over and not hit([n], ["restore", "image", "fork"], over[id] - 60, x["e"]) else
                               "BU4 a bulletin that was ended is in force" if n == b["n"] and ended < x["s"] or ended + 32 < x["s"] and b["n"] in in_reach() else "")
                elif b["s"] < x["e"]:
                    over |= {id: x["s"]} if had[id].get(n, INF) < x["s"] and id not in over else {}
                    if x["e"] < min([b["s"] + b["life"] - 2] + [y["s"] for y in ends[id]]):
                        tested["BU1"] += 1
                        problem = ("BU6 a bulletin is gone before its time" if id in over and not hit([n], ["restore", "image", "fork"], had[id][n], x["e"]) else
                                   "BU1 a bulletin did not spread" if any(t + 32 < x["s"] and other in in_reach() for other, t in had[id].items()) else "")
                if problem and (problem, n, id) not in once:
                    once.add((problem, n, id))
                    flag(problem, n, f"{b['tag']} {id} of {b['s'] - t0:.2f} for {b['life']}", x["e"])
        for who in (who for who, desk in plan[n]["desks"].items() if desk["hook"] and settled and xs[-1]["final"]):
            for id in set(xs[-1]["force"]) - {x["row"][0] for x in by["hook"] if (x["n"], x["who"], x["status"]) == (n, who, 204)}:
                flag("FW3 a bulletin was not forwarded", n, f"{who!r} {id}", xs[-1]["s"])


def check(events: list[dict]) -> tuple[dict, Counter]:
    """Returns the breaches by promise, each with its tags, its text and the stated limit that it meets, if any. Also returns how often each promise was put to the test."""
    by, bad, found, tested = defaultdict(list), defaultdict(list), [], Counter()
    for x in events:
        by[x["k"]].append(x)
    setup, faults = by["setup"][0], by["fault"]
    gone = {f["n"] for f in faults if f["e"] == FOREVER}
    resolve_roles(by)
    t0, friends, settled = setup["s"], setup["friends"], by["calm"][-1]["ok"]
    overdue = [(x["s"] + 31, INF if x is by["calm"][-1] else x["e"]) for x in by["calm"]]  # 30 s into a calm, to its end
    at, crowded = defaultdict(list), [x for x in by["look"] if x["used"] > 0.9]
    for f in faults:
        at[f.get("n")].append(f)
        f["whole"] = f["e"]  # a loss lasts until the node has caught up
        if f["kind"] in LOSSES and by["look"]:
            f["whole"] = min((x["e"] for x in by["look"] if x["n"] == f["n"] and x["open"] and x["s"] > f["e"]), default=INF)

    limits = Limits(by)

    def context(role: str, n: str, since: float, until: float) -> set[str]:
        tags = {f"{f['kind']}@{role}" + ("" if f.get("covered", 1) and f.get("links", 1) else "(bare)") for f in at[n]
                if f["kind"] in LOSSES + ("full", "readonly", "eio", "freeze", "refriend", "gone", "withdraw") and f["whole"] > since - 3 and f["s"] < until}
        return tags | ({f"small-friends@{role}"} if set(friends.get(n, ())) & set(setup["small"]) else set())

    def flag(promise: str, m: Letter | str, text: str = "", t: float = INF) -> None:
        if isinstance(m, Letter):
            since = min(x["s"] for x in m.tries)
            tags = context("src", m.src, since, t) | context("dst", m.to, since, t) | {"self"} & {"self" * (m.src == m.to)} | ({"alert"} if m.alert else set())
            tags |= {mark for mark in ("recovered", "carried", "couriers", "unasked", "role") if getattr(m, mark, False)}
            tags |= {"full-inbox@dst"} if any(x["n"] == m.to and since - 15 < x["s"] < t for x in crowded) else set()
            tags |= {"copies=1"} if m.ok and m.ok.get("copies") == 1 else set()
            states = [f"{next(g)[1] - t0:.2f}:{w}" for w, g in itertools.groupby(sorted(m.seen), lambda o: o[2])]
            text = (f"{m.tag}>{(m.person + '@') * bool(m.person)}{m.to} {sorted(m.ids)} tries {[(round(x['s'] - t0, 2), round(x['e'] - t0, 2), x['status'], x['deadline'], x.get('copies')) for x in m.tries[:3] + m.tries[3:][-1:]]}"
                    f"{' keyed' * bool(m.tries[0].get('key'))}{f' cancel {m.cancel - t0:.2f}' * (m.cancel < INF)} states {states[:6]} read {[round(x - t0, 2) for x in m.reads[:3]]} {text}")
        else:
            tags, text = context("node", m, t - 40, t), f"{m} at {t - t0:.2f} {text}"
        found.append((promise, " ".join(sorted(tags)), text, m, t))

    def troubled(n: str, s: float, e: float) -> bool:
        return any(f["s"] - 0.1 < e and f["e"] > s for f in at[n] if f["kind"] != "refriend")

    # Offers.
    letters, by_id, alerts = {}, {}, {}
    for x in by["offer"]:
        letters.setdefault((x["tag"], x["to"]), Letter(x["n"], x["to"], x["tag"], x["sum"])).tries.append(x)
    for x in by["alert"]:
        alerts.setdefault(x["id"], x)
        for to in x["names"]:
            m = letters.setdefault((x["tag"], to), Letter(x["n"], to, x["tag"], x["sum"]))
            m.tries.append(x | {"status": 0 if x["status"] == 202 else x["status"], "id": None})
            m.alert = m.alert or x["id"] or "?"

    def name(m: Letter, id: str) -> None:
        m.ids.add(id)
        if by_id.setdefault(id, m) is not m:
            flag("A6 one id for two messages", m)

    for m in letters.values():
        m.sum_up(limits.may_go_anew)
        for t in m.tries:
            if reused := t.get("key") and t["key"] != m.tag:
                tested["I3"] += t["status"] == 400
                if t["status"] == 202:
                    flag("I3 a key that was used is taken again", m, t["key"], t["e"])
            if t["status"] == 202:
                name(m, t["id"])
                tested["A2"] += 1
                tested["I1"] += t is not m.ok
                if not 1 <= t["copies"] <= 1 + len(friends[m.src]):
                    flag("A2 impossible copies", m)
                if t is m.ok and len(m.tries) == 1 and t["copies"] < min(3, 1 + len(friends[m.src])) and not setup["small"] and t["e"] - t["s"] < 1.9 and not any(
                        f["s"] < t["e"] and f["e"] + 32 > t["s"] for f in faults if {f.get("n"), *sum(f.get("ways", []), [])} & {m.src, *friends[m.src]}):
                    flag("A2 too few copies in calm", m)
            elif t["status"] in (400, 413) and not reused and not (m.who and t["urgent"] and t["size"] > 11000) and t.get("code") != "no_such_person" and not (m.role and set(setup["members"]) <= {m.src, *gone}):
                flag("O8 a good offer is called bad", m, str(t.get("code")))
            elif t["status"] in (429, 507) and m.end < t["s"]:
                flag("I1 in a batch, a repeat is refused" if "batch" in t else "I1 a repeat of an accepted key is refused", m, str(t["status"]), t["e"])
        if len(m.ids) > 1:
            flag("I1 a repeat got another id", m)
    batches = defaultdict(list)
    for x in by["offer"]:
        if "batch" in x:
            batches[(x["n"], x.get("who")), x["batch"], x["to"], x.get("role")].append(x)
    for rows in batches.values():
        tested["I4"] += 1
        tested["I5"] += any(x["status"] == 429 for x in rows)
        for a, b in zip(rows, rows[1:]):
            if a["status"] in (429, 503) and b["status"] == 202 and (not a.get("person") or a["person"] == b.get("person")) and letters[b["tag"], b["to"]].ok is b:
                flag(f"I5 accepted after a {a['status']} in its batch", letters[b["tag"], b["to"]])

    # Inboxes. `row` is a node's inbox in the order in which it was first shown. Its mail to itself is a row apart, as no order between senders is promised.
    steps = defaultdict(list)
    for x in by["page"] + by["ack"]:
        steps[x["n"], x.get("who", ""), x.get("reader", "")].append(x)
    empty = defaultdict(list)
    half_open = {x["n"] for x in by["page"] if x.get("partial")}  # those keep only each sender's order
    groups = lambda n: [{x} for x in friends] if n in half_open else [set(friends) - {n}, {n}]
    for (n, who, reader), history, senders in ((key, history, senders) for key, history in sorted(steps.items()) for senders in groups(key[0])):
        own = senders == {n}
        row, place, reach, sure, maybe, handled = [], {}, {0: 0}, 0, 0, set()
        for x in sorted(history, key=lambda x: x["s"]):
            if x["k"] == "ack":
                tested["C4"] += own
                maybe = max(maybe, reach[x["page"]]) if x["status"] in (0, 200, 500) else maybe
                sure = max(sure, reach[x["page"]]) if x["status"] == 200 else sure
                continue
            tested["C2" if x["after"] else "C1"] += own
            if len(x["rows"]) > x["limit"]:
                flag("C7 page too long", n, "", x["s"])
            expect, slack = max(reach[x["after"]], sure), max(reach[x["after"]], maybe)
            for id, src, tag, total, hops, urgent, age, *more in (r for r in x["rows"] if r[1] in senders or own and r[1] not in friends):
                m = letters.get((tag, n))
                if not m or m.src != src or m.sum != total:
                    flag("B3/D1 wrong peer, sender or body", n, f"{tag} from {src}", x["s"])
                    continue
                if m.ids and id not in m.ids:
                    flag("A6 the inbox shows another id", m, id)
                name(m, id)
                m.recovered = getattr(m, "recovered", False) or bool(more and more[0].get("recovered"))
                if m not in place:
                    tested.update(("B3", "B4", "D1", "A6", "T7"))
                    tested["D9"] += urgent
                    if not m.maybe:
                        flag("A4 refused but arrived", m)
                    elif urgent not in {t["urgent"] for t in m.maybe}:
                        flag("D9 wrong urgent mark", m)
                    if hops > 512:
                        flag("B4 hops", m)
                    row.append(m)
                    place[m] = len(row)
                    if not m.reads:
                        m.first, m.shelf = (x["s"], x["e"]), (n, who, reader)
                if m.maybe and not (x["s"] - m.end) * 0.98 - 1.5 <= age <= (x["e"] - m.start) * 1.02 + 1.5 and not getattr(m, "aged", 0):
                    m.aged = flag("T7 wrong age", m, f"age {age} at {x['s'] - t0:.2f}", x["e"]) or 1
                m.reads.append(x["e"])
                if x["role"] == "main" and x["after"] and m in handled:
                    flag("C2 a reader with a cursor got it twice", m, "", x["e"])
                elif place[m] <= sure:
                    flag("C4 shown again after its ack", m, f"at {x['s'] - t0:.2f} cursor={bool(x['after'])}", x["e"])
                elif place[m] <= expect:
                    flag("C1 shown twice, or in another order", m, f"at {x['s'] - t0:.2f} {x['role']}", x["e"])
                elif place[m] > slack + 1:
                    flag("C1/K3 an unacknowledged message was skipped", row[slack], f"and {place[m] - slack - 2} more at {x['s'] - t0:.2f} {x['role']} cursor={bool(x['after'])}", x["e"])
                expect = slack = max(expect, place[m])
                if x["role"] == "main":
                    handled.add(m)
            reach[x["number"]] = expect
            if not x["rows"] and not x.get("partial"):
                if slack < len(row):
                    flag("C1/K3 an empty page, though a shown message is not acknowledged", row[slack], f"at {x['s'] - t0:.2f} cursor={bool(x['after'])}", x["e"])
                own and empty[n, who, reader].append(x["s"])
        newest = {}
        for m in row:
            tested["B5"] += 1
            if later := overtaker(newest, m, m.end):
                flag("B5/D8 out of order", m, f"after {later.tag}, offered {later.start - t0:.2f}", m.first[1])
        for (_, _, to, _), rows in batches.items():
            ms = [m for x in rows if to == n and (m := letters[x["tag"], to]) in place and len(m.maybe) == 1 and m.maybe[0] is x]
            for a, b in zip(ms, ms[1:]):
                if place[a] > place[b]:
                    flag("I4 a batch out of order", b, "", b.first[1])
    tested["A4"] = sum(not m.maybe for m in letters.values())

    # States: (start, end, word, source).
    for x in by["stop"]:
        for to in alerts[x["id"]]["names"] if x["status"] in (0, 200, 500) else ():  # a cancel that was refused must do nothing
            m = letters[alerts[x["id"]]["tag"], to]
            m.cancel = min(m.cancel, x["s"])
    for x in by["alerted"]:
        a = alerts[x["id"]]
        tested["I8"] += 1
        if x["status"] == 404:
            if sum(b["n"] == a["n"] and b["status"] in (0, 202) and b["e"] >= a["s"] and b["s"] < x["e"] for b in {b["tag"]: b for b in by["alert"]}.values()) < 16:
                wiped = any(f["kind"] in LOSSES and f["e"] > a["s"] and f["s"] < x["e"] for f in at[a["n"]])
                flag("I6 after a lost disk, an alert is gone" if wiped else "I6 an accepted alert is gone", letters[a["tag"], a["names"][0]], "", x["e"])
            continue
        order = sorted if x.get("ask") else list  # a roll call lists them by their answers
        if order(w[0] for w in x["who"]) != order(a["names"]) or x["counts"] != [sum(w[2] == s for w in x["who"]) for s in ("unsent", "pending", "delivered", "failed")]:
            flag("I8 wrong recipients or counts", x["n"], x["id"], x["s"])
        for to, id, state, reason in x["who"]:
            m = letters[a["tag"], to]
            id and name(m, id)
            m.seen.append((x["s"], x["e"], reason or ("pending" if state == "unsent" else state), "alert"))
            if x["final"] and (reason or state) not in FINAL and settled and not {x["n"], to} & gone:
                flag("I6 an alert never settled", m, state)
    for x in by["state"]:
        m = by_id[x["id"]]
        if x["cancel"] and x["status"] in (0, 200, 500, 503):
            m.cancel = min(m.cancel, x["s"])
        if x["status"] == 404:
            m.seen.append((x["s"], x["e"], "404", "sent"))
        elif x["status"] == 200:
            m.seen.append((x["s"], x["e"], word(x), "final" if x["final"] else "sent"))
            tested["D10"] += x["cancel"]
            if x["to"] not in (m.role or m.to, "" if x["reason"] == "unknown" else None) or (x["state"] == "failed") != bool(x["reason"]):
                flag("D7 wrong name or reason", m)
            if x["cancel"] and x["state"] == "pending":
                flag("D10 pending after a cancel", m, "", x["e"])
        elif x["final"]:
            flag("K2 no answer at the end", x["n"], str(x["status"]), x["s"])
    fed, drained = defaultdict(list), defaultdict(list)
    for x in by["outcomes"]:
        if len(x["rows"]) > 1024:
            flag("C7 a page of outcomes is too long", x["n"], str(len(x["rows"])), x["s"])
        if not x["rows"] and not x.get("partial"):
            drained[x["n"], x.get("who", "")].append(x["s"])
        for id, w, to in x["rows"]:
            if m := by_id.get(id):
                m.seen.append((0, x["e"], w, "feed"))
                fed[m].append((w, x["e"]))
    for x in by["outbox"]:
        for id, w, *_ in x["rows"]:
            if m := by_id.get(id):
                m.seen.append((x["s"], x["e"], w, "outbox"))
    for x in by["export"]:
        for _, _, direction, _, _, id, _, state, reason, _, _, *served_by in x["rows"]:  # older records lack that column
            if direction == "sent" and (m := by_id.get(id)):
                m.seen.append((x["s"], x["e"], reason or state, "export"))
                if served_by and m.reads and served_by[0] != (m.to if m.role and state == "delivered" else ""):
                    flag("RO2 the export's served_by is wrong", m, served_by[0], x["e"])
    by["export"] = [x | {"rows": [row[:11] for row in x["rows"]]} for x in by["export"]]  # the other columns are left to check_services
    for x in by["state"] + by["outcomes"] + by["talk"]:
        for m in filter(None, map(by_id.get, x["for_nobody"])):
            m.for_nobody = min(m.for_nobody, x["e"])
    for m in letters.values():
        m.reads.sort()
        words = {o[2] for o in m.seen}
        first = {w: min(o[1] for o in m.seen if o[2] == w) for w in words}
        m.delivered = min((o[1] for o in m.seen if o[2] == "delivered" and (o[3] != "export" or m.src != m.to)), default=INF)  # the export lists mail to oneself before its 202
        m.settled = min((first[w] for w in FINAL if w in first), default=INF)
        m.open_until = max((o[0] for o in m.seen if o[2] in ("pending", "unconfirmed") and o[3] != "alert"), default=0)
        m.seen = [(o[0] or o[1], *o[1:]) for o in m.seen]
        tested.update(p for p, w in (("D2", "delivered"), ("D3", "expired"), ("D4", "unconfirmed"), ("D5", "unknown")) if w in words)
        tested["B2"] += bool(m.ok)
        tested["D7"] += len(m.seen) > 1
        if "404" in words:
            flag("B2/A1 accepted, and then 404", m, "", first["404"])
        if "delivered" in words and not m.reads:
            m.person == "guest" or m.to in gone or flag("B2/D2 delivered but never in the inbox", m)  # a guest's inbox is erased, and check_features judges her mail
        elif "delivered" in words and (i := bisect.bisect(empty[m.shelf], m.delivered)) < len(empty[m.shelf]) and empty[m.shelf][i] < m.first[0]:
            flag("D2 delivered, but the inbox did not show it yet", m, f"empty at {empty[m.shelf][i] - t0:.2f}", m.first[1])
        if "expired" in words and m.reads:
            flag("D3 expired but arrived", m, "", max(first["expired"], m.reads[0]))
        m.unknown = first.get("unknown")
        if len(words & set(FINAL)) > 1:
            flag("D7 a final state changed", m, "", max(first[w] for w in words & set(FINAL)))
        for s, e, w, source in m.seen:
            if source not in ("feed", "alert") and (w in ("pending", "unconfirmed") and s > m.settled or w == "pending" and s > first.get("unconfirmed", INF)):
                flag("D7 a state went back", m, f"{w} by {source} at {s - t0:.2f}", e)
                break
        shown = min((o[1] for o in m.seen if o[3] == "alert" and o[2] != "pending"), default=INF)
        if back := [o[0] for o in m.seen if o[3] == "alert" and o[2] == "pending" and o[0] > shown]:
            flag("I8/D7 an alert's state went back", m, f"at {min(back) - t0:.2f} to {max(back) - t0:.2f}", max(back))
        if (failed := min(first.get("expired", INF), first.get("unconfirmed", INF))) < min(m.soonest - 0.1, m.cancel) and m.for_nobody == INF:
            flag("B2 failed before its deadline", m, "", failed)
        for s, e, w, source in m.seen:
            if source in ("sent", "outbox", "final") and s > m.latest + 2 and not troubled(m.src, s - 2, e):
                tested["T1"] += 1
                if w == "pending":
                    flag("T1 pending over 2 s after its deadline", m, f"by {source} at {s - t0:.2f}", e)
                    break
        if m.ok:
            feed, last = [w for w, _ in fed[m]], [o[2] for o in m.seen if o[3] == "final"]
            tested["D12"] += 1
            if len(set(feed)) < len(feed) or any(w in FINAL for w in feed[:-1]):
                flag("D12 the outcomes repeat or go back", m, str(feed), fed[m][-1][1])
            said = min((o[1] for o in m.seen if o[2] in FINAL and o[3] == "sent"), default=INF)
            came = min((t for w, t in fed[m] if w in FINAL), default=INF)
            if last and last[0] in FINAL and came == INF and settled:
                flag("D12 an outcome is not in the list", m, str(feed))
            elif came < INF and (i := bisect.bisect(drained[m.src, m.who], said)) + 1 < len(drained[m.src, m.who]) and drained[m.src, m.who][i + 1] < came - 1:
                flag("D12 an outcome came late in the list", m, "", came)
            if not {m.src, m.to} & {"nobody", *gone}:
                tested["T2/T3/T4"] += 1
                for s, e in overdue:
                    if late := [o[0] for o in m.seen if o[2] in ("pending", "unconfirmed") and o[3] in ("sent", "outbox", "final") and m.end < s - 29 and s < o[0] < e]:
                        flag("T2/T3/T4 not settled 30 s into a calm", m, f"open at {max(late) - t0:.0f}, calm from {s - 31 - t0:.0f}", max(late))
    # While faults go on elsewhere: a letter must not wait on a path that has been up for 32 s. A node with a bad disk still relays.
    closed, pieces = defaultdict(list), {}
    for x in by["error"]:
        if x["status"] == 503:
            closed[x["n"]].append(x["s"])

    def piece(t: int) -> tuple[dict[str, set[str]], list[str], dict[str, set[str]]]:
        """For each node, the open nodes that have been in its reach for 32 s; the faults; and those nodes with the half-open ones."""
        if t not in pieces:
            on = [f for f in faults if f["s"] < t + 1 and f["e"] > t - 32]
            down = {f["n"] for f in on if "n" in f and (f["kind"] not in ("full", "readonly", "eio", "freeze", "refriend") or f.get("restarted", 0) > t - 32)}
            cut = {frozenset(w) for f in on for w in f.get("ways", [[f.get("n"), f.get("friend")]])}
            part = {n: {n} for n in friends}
            for a, b in ((a, b) for a in friends for b in friends[a] if not {a, b} & down and frozenset((a, b)) not in cut):
                for n in (both := part[a] | part[b]):
                    part[n] = both
            ends = {n for n in friends if not troubled(n, t - 32, t + 1) and not any(t - 32 < s < t + 1 for s in closed[n])}
            pieces[t] = {n: part[n] & ends if n in ends else set() for n in friends}, sorted({f"{f['kind']}@{f['n']}" for f in on if "n" in f}), {
                n: {x for x in part[n] if not troubled(x, t - 32, t + 1) and not troubled(n, t - 32, t + 1)} for n in friends}
        return pieces[t]
    for m in letters.values():
        for s, e, w, source in m.seen:
            if source in ("sent", "outbox") and s > m.end + 33 and (w == "pending" or w == "unconfirmed" and m.reads and m.reads[0] < s - 33) and m.to != "nobody":
                tested["B6"] += 1
                if m.to in piece(int(s))[0][m.src]:
                    flag("B6/T4/T2 waits on a path that is up", m, f"at {s - t0:.0f}, with {piece(int(s))[1]}", e)
                    break
    for x in by["offer"] + by["ack"] + [x for x in by["state"] if not x.get("wait")]:
        if x["e"] - x["s"] > 24 and not troubled(x["n"], x["s"] - 1, x["e"]):
            flag(f"A3 no answer in 24 s to a call ({x['k']})", x["n"], f"with {piece(int(x['e']))[1]}", x["s"])
    # A call that waits must answer once another call has shown that there is news. A starved machine is slow with all calls.
    slow = [x for x in by["look"] + by["muted"] + by["outbox"] + by["state"] if not x.get("wait") and not x.get("cancel") and x["e"] - x["s"] > 0.5]

    def slept(x: dict, news: float, what: str, m: Letter) -> None:
        tested["T9"] += x["e"] - x["s"] > 1
        if x["e"] > max(news, x["s"]) + 2 and not any(y["n"] == x["n"] and x["e"] - 3 < y["e"] and y["s"] < x["e"] for y in slow) and not troubled(x["n"], x["s"] - 1, x["e"]) and not any(x["s"] < s < x["e"] for s in closed[x["n"]]):  # a wait outlasts a start
            flag(f"T9 {what} went on waiting", m, f"from {x['s'] - t0:.2f} to {x['e'] - t0:.2f}", x["e"])
    for x in by["state"]:
        if x.get("wait") and x["status"] == 200:
            m = by_id[x["id"]]
            slept(x, m.settled if x["cancel"] else min((o[1] for o in m.seen if o[2] != "pending"), default=INF), "/v1/sent", m)
    for x in by["page"]:
        if x["rows"] and (m := by_id.get(x["rows"][0][0])) and m.reads and m.reads[0] == x["e"]:
            x.get("partial") or slept(x, m.delivered, "/v1/inbox", m)
    for x in by["outcomes"]:
        if x["rows"] and (m := by_id.get(x["rows"][0][0])):
            slept(x, min((o[1] for o in m.seen if o[2] == x["rows"][0][1] and o[3] != "export"), default=INF), "/v1/outcomes", m)
    mine = defaultdict(list)
    for m in letters.values():
        if m.ok and m.open_until:
            mine[m.src, m.who].append(m)
    for x in by["outbox"]:
        tested["D11"] += 1
        listed = [by_id[r[0]] for r in x["rows"] if r[0] in by_id]
        became_whole = x.get("partial") and any(x["s"] < f["whole"] < x["e"] + 4 for f in at[x["n"]])  # its cursor then begins again, to bring the older mail
        if not became_whole and (len(set(listed)) < len(listed) or any(b.end < a.start < INF for a, b in zip(listed, listed[1:]))):
            flag("D11 the outbox repeats or is out of order", x["n"], "", x["s"])
        listed = set(listed)
        for m in mine[x["n"], x.get("who", "")]:
            if m.end < x["s"] and m.open_until > x["e"] and m not in listed and not (x.get("partial") and any(f["kind"] in LOSSES and m.start < f["e"] < x["e"] for f in at[m.src])):
                flag("D11 the outbox lacks an open message", m, f"at {x['s'] - t0:.2f}", x["e"])

    # Errors and processes.
    for x in by["error"]:
        tested["O9"] += 1
        tested["O1"] += x["status"] == 429
        tested["K10"] += x["status"] == 507
        tested["C6"] += "inbox" in x["text"] and x["status"] == 429
        tested["K1"] += "because" in x["text"] and x["status"] == 503
        if x["code"] not in CODES.get(x["status"], "").split() or not x["text"]:
            flag("O9 an error that is not listed", x["n"], str(x), x["s"])
        elif x["code"] == "lost_place" and not (x["call"] in ("inbox", "outcomes") and any(f["kind"] in LOSSES and f["s"] < x["e"] for f in at[x["n"]])):
            flag("C3 a cursor has lost its place, with no lost disk", x["n"], x["call"], x["s"])
        elif x["status"] in (429, 503) and int(x["retry"] or 0) < 1:
            flag("O1 no Retry-After", x["n"], str(x), x["s"])
        elif x["code"] in ("bad_cursor", "cloned", "internal", "bad_request") and "a person's urgent message" not in x["text"] and "has no members" not in x["text"]:
            flag({"bad_cursor": "C3", "cloned": "K15"}.get(x["code"], "O9") + f" {x['code']} for {x['call']}", x["n"], x["text"], x["s"])
        elif x["status"] == 507 and not any(f["kind"] in ("full", "readonly", "eio") and f["s"] < x["e"] and f["e"] + 5 > x["s"] for f in at[x["n"]]):
            flag("O3 507 with room on the disk", x["n"], x["call"] + " " + x["text"], x["s"])
        elif x["status"] == 507 and x["call"] == "inbox" and not any(f["kind"] in ("readonly", "eio") and f["s"] < x["e"] and f["e"] + 5 > x["s"] for f in at[x["n"]]):
            flag("K10 an acknowledgement is refused on a full disk", x["n"], x["text"], x["s"])
        elif x["status"] == 503 and any(s < x["s"] < e for s, e in overdue):
            flag("K2 closed 30 s into the calm", x["n"], x["text"], x["s"])
        elif x["code"] == "catching_up" and x["call"] in ("send", "batch") and not troubled(x["n"], x["s"] - 12, x["e"]) and not any(f["kind"] in LOSSES and f["s"] < x["e"] for f in at[x["n"]]):
            flag("T8 closed, with no lost disk", x["n"], x["text"], x["s"])
    for x in by["exit"]:
        tested["L17"] += 1
        if x["code"] not in (0, -15) or x["e"] - x["s"] > 8:
            flag("L17 SIGTERM", x["n"], f"exit {x['code']} after {x['e'] - x['s']:.1f} s", x["s"])
    for x in by["crash"] + by["panic"]:
        flag("A7 the node ended by itself", x["n"], str(x), x["s"])
    for x in by["status"]:
        tested["B7"] += 1
        if x["status"].get("overload_drops"):
            flag("B7/O1 dropped for lack of room", x["n"], "", x["s"])
    if "plan" in setup:
        check_features(by, letters, by_id, flag, tested, troubled, piece)
        check_services(by, letters, by_id, flag, tested, troubled, piece)
    for m in letters.values():
        if m.unknown:
            flag("D5/D6 unknown", m, "", m.unknown)
    for x in by["harness"]:
        bad["(the harness failed)"].append(("", x["text"], None))
    for promise, tags, text, m, t in found:
        bad[promise].append((tags, text, limits.explain(promise, m, t, letters)))
    return bad, tested


def report(events: list[dict], show: int, ignore: Sequence[str] = ()) -> bool:
    bad, tested = check(events)
    for promise in [p for p in bad if p.startswith(tuple(ignore))]:
        print(f"(left out: {len(bad.pop(promise))} of {promise})")
    met = Counter(f"{limit}: {promise}" for promise, rows in bad.items() for _, _, limit in rows if limit)
    bad = {promise: left for promise, rows in bad.items() if (left := [row for row in rows if not row[2]])}
    kinds = Counter(x["kind"] for x in events if x["k"] == "fault")
    print("faults:", dict(kinds), "\noffers:", dict(Counter(x["status"] for x in events if x["k"] == "offer")), "\ntested:", dict(sorted(tested.items())))
    print("seconds until all was settled:", [round(x["e"] - x["s"]) for x in events if x["k"] == "calm"])
    for limit, count in sorted(met.items()):
        print(f"- {limit}: {count}")
    for promise, rows in sorted(bad.items()):
        print(f"* {promise}: {len(rows)}")
        for tags, count in sorted(Counter(row[0] for row in rows).items(), key=lambda p: len(p[0]))[:show]:
            print(f"    {count} [{tags}] {next(text for t, text, *_ in rows if t == tags)}"[:420])
    print("BROKEN:" if bad else "HOLDS:", f"{sum(map(len, bad.values()))} breaches in {tested['B2']} accepted messages and {sum(kinds.values())} faults")
    return bool(bad)
