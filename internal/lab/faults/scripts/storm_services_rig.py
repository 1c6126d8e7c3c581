"""Checks the record of storm_rig.py against the promises on roles, half-open nodes, revocations, the export, muting and health."""
from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Callable
from datetime import datetime

from storm_record_rig import FINAL, INF, LOSSES, ROLE, STRAY, word


def resolve_roles(by: dict) -> None:
    """Readdresses each offer to the role to the member that showed it, or else the last that was said to serve it. Other checks then treat it as any letter."""
    said = {x["id"]: x["more"]["served_by"] for x in sorted(by["state"], key=lambda x: x["s"]) if x["more"].get("served_by")}
    said = {x["tag"]: said[x["id"]] for x in by["offer"] if x["id"] in said}
    shown = {row[2]: x["n"] for x in sorted(by["page"], key=lambda x: -x["s"]) for row in x["rows"]}
    for x in by["offer"]:
        if x["to"] == ROLE:
            first = next(name for name in by["setup"][0]["members"] if name != x["n"])
            x.update(role=ROLE, to=shown.get(x["tag"]) or said.get(x["tag"]) or first)


class Services:
    def __init__(self, by: dict, letters: dict, by_id: dict, flag: Callable, tested: Counter, troubled: Callable, piece: Callable) -> None:
        self.by, self.letters, self.by_id, self.report, self.tested, self.troubled, self.piece = by, letters, by_id, flag, tested, troubled, piece
        self.setup, self.flagged = by["setup"][0], set()
        self.losses = [f for f in by["fault"] if f["kind"] in LOSSES]
        self.waits = [(x, by_id[row[0]], *row[1:3], row[4]) for x in by["outbox"] for row in x["rows"] if row[0] in by_id]

    def flag(self, promise: str, what: object, text: str, t: float, key: object = None) -> None:
        if (promise, what, key) not in self.flagged:
            self.flagged.add((promise, what, key))
            self.report(promise, what, f"{text} at {t - self.setup['s']:.2f}", t)

    def behind(self, n: str, s: float, e: float) -> bool:
        """Whether the node lost a disk, or had yet to catch up, at some time from `s` to `e`."""
        return any(f["n"] == n and f["s"] < e and f["whole"] > s for f in self.losses)

    def stays_behind(self, n: str, t: float) -> bool:
        """Calls that are under way as a node becomes whole can be refused, and its mail pauses."""
        return self.behind(n, t, t) and self.behind(n, t + 5, t + 5)

    def reach(self, n: str, t: float) -> set[str]:
        return self.piece(int(t))[2][n]

    def roles(self) -> None:
        members, holders = self.setup["members"], defaultdict(set)
        mine = {m.tag: m for m in self.letters.values() if m.role}
        for x in self.by["page"] + self.by["visit"]:
            for m in filter(None, (mine.get(row[2]) for row in x["rows"])):
                holders[m].add(x["n"])
        for m, names in holders.items():
            self.tested["RO1"] += 1
            self.tested["RO1 at a later member"] += m.to != next(name for name in members if name != m.src)
            if len(names) > 1 or not names <= set(members) - {m.src}:
                self.flag("RO1 a role's letter at two members, at its sender or at another node", m, str(sorted(names)), m.reads[0])
        told = [(x, self.by_id[x["id"]], word(x), x["more"]) for x in self.by["state"] if x["status"] == 200] + [(x, m, state, more) for x, m, state, _, more in self.waits]
        for x, m, state, more in told:
            member = more.get("served_by")
            self.tested["RO2"] += bool(member)
            if member and (not m.role or holders.get(m, {member}) != {member}) or m.role and state == "delivered" and not member:
                self.flag("RO2 served_by is wrong", m, f"{member} by {x['k']}", x["e"])
            if m.role and more.get("couriers"):
                self.flag("RO4 a courier has a role's letter", m, "", x["e"])
        for x, m, state, why, more in self.waits:
            if why == "members" and not m.role:
                self.flag("RO5 waits for members, and is for no role", m, "", x["e"])
            if m.role and state == "pending" and not more.get("served_by") and m.end < x["s"] - 33:
                self.tested["RO3"] += 1
                if up := set(members) & self.piece(int(x["s"]))[0][m.src] - {m.src}:
                    self.flag("RO3 a role's letter waits though a member is in reach", m, f"{why} {sorted(up)}", x["e"])

    def half_open(self) -> None:
        for x in self.by["offer"] + self.by["page"] + self.by["outbox"] + self.by["outcomes"] + self.by["muted"]:
            if x.get("partial") and not self.behind(x["n"], x["s"] - 1, x["e"]):
                self.flag("HO1 partial, with no lost disk", x["n"], x["k"], x["e"], x["k"])
        looks = defaultdict(list)
        for x in self.by["look"]:
            looks[x["n"]].append(x)
        spans = [(n, a["e"], b["s"]) for n, xs in looks.items() for a, b in zip(xs, xs[1:]) if a["half_open"] and b["half_open"] and not self.troubled(n, a["s"], b["e"])]
        for x in self.by["page"] + self.by["outbox"] + self.by["outcomes"] + [x for x in self.by["offer"] if x["status"] == 202]:
            if any(n == x["n"] and s < x["s"] and x["e"] < e for n, s, e in spans):
                self.tested["HO1"] += 1
                if not x["partial"]:
                    self.flag("HO1 a half-open node's answer is not marked partial", x["n"], x["k"], x["e"], x["k"])

        def follows_a_503(x: dict) -> bool:
            """A batch keeps its order, so nothing passes a keyed message to the same name that has to wait."""
            same = lambda y: all(y.get(k) == x.get(k) for k in ("n", "who", "batch", "s", "to", "role"))
            return "batch" in x and any(same(y) and y["place"] < x["place"] and y["key"] and y["status"] == 503 for y in self.by["offer"])

        for m in self.letters.values():
            first = m.tries[0]
            self.tested["HO2 sent"] += bool(m.ok and m.ok.get("partial") and m.reads)
            self.tested["HO2 taken"] += any(n == m.to and s < t < e for t in m.reads[:1] for n, s, e in spans)
            if not m.alert and not m.who and m.to != m.src and (not first["key"] or first.get("stamp") and first["key"] == m.tag) and self.stays_behind(m.src, first["e"]):
                if self.reach(m.src, first["s"]) - {m.src}:
                    self.tested["HO2 in 30 s"] += 1
                    if first["status"] == 503 and not follows_a_503(first):
                        self.flag("HO2 new mail is refused 30 s after a loss, with a friend in reach", m, "", first["e"])
        for x, m, state, why, _ in self.waits:
            ends = [m.src, *(self.setup["members"] if m.role else [m.to])]
            if why == "history" and not any(self.behind(n, 0 if self.troubled(n, x["s"] - 32, x["e"]) or n not in self.reach(m.src, x["s"]) else x["s"] - 32, x["e"]) for n in ends):
                self.flag("HO3 waits for history, though both ends are whole", m, "", x["e"])
            if state == "pending" and m.end < x["s"] - 33 and m.to in self.reach(m.src, x["s"]) and any(self.stays_behind(n, x["e"]) for n in (m.src, m.to)):
                self.tested["HO4 " + why] += 1
                if why not in ("history", "turn", "members") and not (why == "room" and m.person):  # she may be dormant
                    self.flag("HO4 a half-open node's mail waits on a path that is up", m, why, x["e"])

    def revocations(self) -> None:
        for x in self.by["theft"]:
            self.tested["RV1"] += 1
            self.tested["RV1 after a loss"] += self.behind(x["n"], x["since"], x["s"])
            if x["status"] == 200:
                self.flag("RV1 a revoked token works", x["n"], f"{x['label']} of {x['since'] - self.setup['s']:.2f}", x["e"], x["label"])
        self.tested["RV2"] += sum(self.setup["plan"][x["n"]]["retired"] for x in self.by["renewed"])
        for x in self.by["hook"]:
            if x["who"] == "retired" and (x["kind"] == "message" or not self.behind(x["n"], x["s"], x["e"])):  # until then a node sends bulletins
                self.flag("RV2 a deleted forward sends", x["n"], x["kind"], x["e"], x["kind"])

    def volunteers(self) -> None:
        withdrawn = min((f["s"] for f in self.by["fault"] if f["kind"] == "withdraw"), default=INF)
        gone, heard = {f["n"]: f["s"] for f in self.by["fault"] if f["kind"] == "gone"}, {}
        told = [(x["e"], x["n"], x["to"]) for x in self.by["offer"] if x["barred"] and not x.get("role")]
        for t, n, name in sorted(told + [(x["e"], m.src, m.to) for x, m, _, _, more in self.waits if more.get("barred") and not m.role]):
            if name == STRAY and t > withdrawn:
                heard.setdefault(n, t)
            elif t < gone.get(name, INF):
                self.flag("VO1 a good name is called barred", n, name, t, name)
        for m in self.letters.values():
            self.tested["VO1"] += bool(m.reads) and any(n.startswith("cape-") for n in (m.src, m.to))
            if STRAY in (m.src, m.to) and m.src != m.to and m.maybe:
                other = m.to if m.src == STRAY else m.src
                if m.start > min(heard.get(other, INF), withdrawn + 90):
                    self.tested["VO2"] += 1
                    if m.arrived < INF:
                        self.flag("VO2 mail passes to or from a home that is shut out", m, f"heard at {heard.get(other, INF) - self.setup['s']:.2f}", m.arrived)

    def export(self) -> None:
        date_of = lambda t: t - self.setup["s"] + self.setup["date"]
        mine = defaultdict(list)
        for m in self.letters.values():
            mine[m.src, m.who].append((m, "sent", m.end))
            mine[m.to, m.person].append((m, "received", m.reads[0] if m.reads else INF))
        clocks = {f["n"] for f in self.by["fault"] if f["kind"] == "clock"}
        for x in self.by["export"]:
            n, who, listed = x["n"], x["who"], set()
            for date, date_is, direction, sender, to, id, urgent, state, reason, delay, text in x["rows"]:
                self.tested["EX1"] += 1
                if (id, direction) in listed and direction != "gap":
                    self.flag("EX1 a message is listed twice", self.by_id.get(id, n), direction, x["e"])
                listed.add((id, direction))
                if not (m := self.by_id.get(id)):  # an offer that got no answer
                    continue
                here, there, tray = (m.src, to, m.who) if direction == "sent" else (m.to, sender, m.person)
                names = {(m.person + "@") * bool(m.person) + (m.role or m.to), m.role or m.to} if direction == "sent" else {(m.writer + "@") * bool(m.writer) + m.src}
                if (here, tray) != (n, who) or there not in names:
                    self.flag("EX2 the export has another's message, or a wrong name", m, f"{who!r} {direction} {sender} {to}", x["e"])
                if direction == "received" and any(o[2] == "expired" for o in m.seen) or urgent and urgent not in {str(t["urgent"]).lower() for t in m.tries}:
                    self.flag("EX3 the export has a wrong state or mark", m, f"{direction} {urgent} {date!r}", x["e"])
                if text and not text.startswith((m.tag + "|", "[")) and not m.tries[0].get("choice"):
                    self.flag("EX3 the export has a wrong text", m, text, x["e"])
                if date and not date_is and n not in clocks:
                    self.tested["EX4"] += 1
                    latest = min(x["e"], max([m.end] + [t["e"] for t in m.tries if t.get("say")]) if direction == "sent" else m.arrived)  # the page dates a repeat by itself
                    if not date_of(m.start) - 3 < datetime.fromisoformat(date).timestamp() < date_of(latest) + 3:
                        self.flag("EX4 the export has a wrong date", m, f"{direction} {datetime.fromisoformat(date).timestamp() - self.setup['date']:.0f}", x["e"])
                if delay and direction == "sent" and n not in clocks and (reason or state) in FINAL and int(delay) > (min(m.settled, x["e"]) - m.start) * 1.05 + 3:
                    self.flag("EX4 the export has a wrong delay", m, delay, x["e"])
            since = max((f["whole"] for f in self.losses if f["n"] == n and f["s"] < x["e"]), default=0)  # friends have no copy of the log
            for m, direction, t in mine[n, who] if not any(row[2] == "gap" and row[10].startswith("The disk was full") for row in x["rows"]) else ():
                if since < m.start and t < x["s"]:
                    self.tested["EX5"] += 1
                    if not any((id, direction) in listed for id in m.ids):
                        self.flag("EX5 the export lacks a message", m, direction, x["e"], direction)

    def muting(self) -> None:
        changes = defaultdict(list)
        for x in self.by["mute"]:
            if x["status"] in (0, 200, 500):
                changes[x["n"], x["who"], x["name"]].append(x)

        def may_be(n: str, who: str, name: str, s: float, e: float) -> set[bool]:
            states = set()
            for x in reversed([x for x in changes[n, who, name] if x["s"] < e]):
                states.add(x["on"])
                if x["status"] == 200 and x["e"] < s and not (x["copies"] == 1 and self.behind(n, x["s"], e)):
                    return states
            return states | {False}
        shown = [(x, name, name in x["names"]) for x in self.by["muted"] for name in self.setup["plan"]]
        shown += [(x, row[1], bool(row[7].get("muted"))) for x in self.by["page"] for row in x["rows"]]
        for x, name, muted in shown:
            self.tested["MU1"] += muted
            if muted not in may_be(x["n"], x["who"], name, x["s"], x["e"]) and (muted or not x["partial"]):
                self.flag("MU1 a name is muted, or rings, against its last change", x["n"], f"{x['who']!r} {name} {muted} by {x['k']}", x["e"], (x["who"], name))

    def health(self) -> None:
        runs = defaultdict(list)
        for x in sorted(self.by["start"] + self.by["stopped"], key=lambda x: x["s"]):
            runs[x["n"]].append([x["s"], INF]) if x["k"] == "start" else runs[x["n"]][-1].__setitem__(1, x["s"])
        for x in self.by["sweep"]:
            n, s, e = x["n"], x["s"], x["e"]
            self.tested["HE1"] += x["status"] in (202, 403)
            if x["status"] == (403 if self.setup["plan"][n]["office"] else 202):
                self.flag("HE1 a sweep is refused with the right, or begun without", n, str(x["status"]), e)
            for node in x["nodes"]:
                name, state = node["name"], node["state"]
                self.tested["HE2 " + state] += 1
                if state == "answered":
                    friends = len(self.setup["friends"].get(name, ()))
                    fewest = friends - sum(f.get("friend", f.get("n")) in self.setup["friends"].get(name, ()) or f.get("n") == name
                                           for f in self.by["fault"] if f["kind"] in ("gone", "withdraw", "refriend") and f["s"] < e)
                    if not any(began < e and s < ended and s - began - 15 <= node["uptime_s"] <= min(e, ended) - began + 1 for began, ended in runs[name]):
                        self.flag("HE2 an answer from a node that was off, or with a wrong uptime", n, str(node), e, name)
                    if not node["friends_up"] <= node["friends"] or not fewest <= node["friends"] <= friends or node["version"] not in self.setup["version"]:
                        self.flag("HE3 a wrong count of friends, or version", n, str(node), e, name)
                    looks = [y for y in self.by["look"] if y["n"] == name and s - 4 < y["s"] < e + 4]
                    if looks and looks[0]["e"] < s and looks[-1]["s"] > e and not self.troubled(name, s - 5, e + 5) and len({y["open"] for y in looks}) == 1:
                        self.tested["HE4"] += 1
                        if ("catching_up" in node["warnings"]) == looks[0]["open"]:
                            self.flag("HE4 its warnings differ from its status", n, str(node), e, name)
                elif state == "earlier" or name in self.reach(n, s) & self.reach(n, e):
                    self.flag("HE5 a node in reach is not called up", n, f"{name} {state}", e, name)


def check_services(*record: object) -> None:
    services = Services(*record)
    for check in (services.roles, services.half_open, services.revocations, services.volunteers, services.export, services.muting, services.health):
        check()
