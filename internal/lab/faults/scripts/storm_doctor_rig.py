"""Tests the checker of storm_rig.py: it must catch each of many changes to a clean record."""
from __future__ import annotations

import os
from collections import Counter
from collections.abc import Callable

from storm_record_rig import STRAY, fields, fork
from storm_check_rig import check


def feature_changes(events: list[dict]) -> dict:
    """More ways to doctor a record, for a run with --features."""
    plan, end = next(x for x in events if x["k"] == "setup")["plan"], max(x["s"] for x in events)
    every = lambda ev, k, test=lambda x: True: [x for x in ev if x["k"] == k and test(x)]
    rows = lambda ev, k, test=lambda x: True: [r for x in every(ev, k, test) for r in x["rows"]]
    hooks = lambda ev: every(ev, "hook", lambda x: x["kind"] == "message" and x["status"] == 204)

    def drop(ev: list, k: str, page: Callable, row: Callable) -> None:
        for x in every(ev, k, page):
            x["rows"] = [r for r in x["rows"] if not row(r)]

    def leak(ev: list) -> None:
        hers = every(ev, "page", lambda x: x["who"] and x["rows"])[0]
        every(ev, "page", lambda x: x["n"] == hers["n"] and not x["who"] and x["role"] == "main")[-1]["rows"].append(hers["rows"][0])

    def untold(ev: list) -> None:
        for x in ev:
            x["for_nobody"] = []

    def stray(ev: list) -> None:
        """The owner is shown mail for nobody."""
        x = every(ev, "offer", lambda x: x["id"] in ghosts)[0]
        more = fields(x) | {"person": "ghost", "from_person": x["who"]}
        every(ev, "page", lambda y: (y["n"], y["who"], y["role"]) == (x["to"], "", "main"))[-1]["rows"].append([x["id"], x["n"], x["tag"], x["sum"], 1, x["urgent"], 0, more])

    def turn_round(ev: list) -> None:
        xs = hooks(ev)
        for key in {(x["n"], x["who"]) for x in xs}:
            mine = [x for x in xs if (x["n"], x["who"]) == key]
            for x, row in zip(mine, [x["row"] for x in mine][::-1]):
                x["row"] = row

    def inherit(ev: list) -> None:
        x = every(ev, "visit", lambda x: x.get("guest") and x["rows"])[0]
        x["guest"] = every(ev, "tenancy", lambda y: y["n"] == x["n"])[-1]["guest"]

    def hide(ev: list) -> None:
        last = every(ev, "board", lambda x: x["final"] and x["force"] and not plan[x["n"]]["crier"])
        for x in every(ev, "board", lambda x: x["n"] in {y["n"] for y in last}):
            x["force"], x["rows"] = [], []

    def never_brought(ev: list, then: str = "") -> None:
        """A courier has a message for 200 s after the last fault, and its destination does not. It may then come, past its deadline or a cancel."""
        odd = {x["id"] for x in every(ev, "offer", lambda x: x["deadline"] < 3600 or x.get("person") or x["who"]) + every(ev, "state", lambda x: x["cancel"])}
        row = next(r for r in rows(ev, "outbox") if r[4].get("couriers") and r[0] in read and r[0] not in odd)
        offers, last = every(ev, "offer", lambda x: x["id"] == row[0]), every(ev, "state", lambda x: x["id"] == row[0])[-1]
        to = offers[0]["to"]
        if then == "no receipt":
            return ev.append(last | {"state": "pending", "final": False, "s": end + 200, "e": end + 200})
        for k in ("page", "visit", "outcomes", "export"):
            drop(ev, k, lambda x: True, lambda r: row[0] in r)
        ev[:] = [x for x in ev if not (x["k"] == "state" and x["id"] == row[0] or x["k"] == "hook" and x["row"][0] == row[0])]
        ev.append(every(ev, "page", lambda x: (x["n"], x["who"], x["reader"], x["role"]) == (to, "", "", "main"))[-1] | {"rows": [], "s": end + 200, "e": end + 200, "number": 10**9})
        ev += [last | {"s": end + 300, "e": end + 300}] * bool(then) + [last | {"cancel": True, "state": "failed", "reason": "unconfirmed"}] * (then == "cancel")
        for x in offers * (then == "deadline"):
            x["deadline"] = 15
    board = lambda ev: every(ev, "board", lambda x: x["rows"])[0]
    short = lambda ev: next((x, r) for x in every(ev, "board") for r in x["rows"] if r[5] < 10 and x["s"] < end - 40)
    read = {r[0] for r in rows(events, "page")}
    ghosts = {x["id"] for x in every(events, "offer", lambda x: x["id"] and x.get("person") == "ghost" and x["to"] != "nobody")}
    return {
        "O16/PE4 wrong fields": lambda ev: [r[7].pop("reply_to") for r in rows(ev, "page") if r[7].get("reply_to") == "z" * 127],
        "O16/PE4": lambda ev: [r[7].update(from_person="eve") for r in rows(ev, "page") if r[7].get("from_person")][:1],
        "PE2/B3": leak, "B2/PE8": leak, "PE8 a new person": inherit, "PE1/PE8": lambda ev: drop(ev, "visit", lambda x: x.get("guest"), lambda r: True),
        "PE2/PE6": lambda ev: every(ev, "pry")[0].update(status=200),
        "PE7 not told": untold, "B2 failed before its": untold, "PE7 the last word": lambda ev: [x.update(for_nobody=[]) for x in every(ev, "state")],
        "PE7 wrongly told": lambda ev: every(ev, "state", lambda x: x["state"] == "delivered")[0].update(for_nobody=[every(ev, "state", lambda x: x["state"] == "delivered")[0]["id"]]),
        "PE7 mail for nobody": lambda ev: every(ev, "state", lambda x: x["id"] in ghosts and x["final"])[0].update(state="delivered", reason=""),
        "PE7/I1": lambda ev: every(ev, "offer", lambda x: x["code"] == "no_such_person" and not x["who"])[0].update(person=""),
        "PE2/B3 mail in another's": stray,
        "PE2 another's": lambda ev: every(ev, "outcomes", lambda x: x["who"] and x["rows"])[0].update(who=""),
        "PE14/PE6": lambda ev: every(ev, "end", lambda x: x["people"])[0]["people"].pop(),
        "PE14/TK5": lambda ev: ev.append(every(ev, "error", lambda x: x["who"] == "ana")[0] | {"status": 401, "code": "unauthorized", "s": end + 9, "e": end + 9}),
        "RD1 a reader missed": lambda ev: drop(ev, "page", lambda x: x["reader"], lambda r, id=rows(events, "page", lambda x: x["reader"])[0][0]: r[0] == id),
        "RD1/RD2": lambda ev: drop(ev, "visit", lambda x: x.get("reader"), lambda r: r[3] < "4"), "RD1/FW9": lambda ev: every(ev, "end")[0].update(unread=1),
        "RD5": lambda ev: every(ev, "look", lambda x, y=every(events, "reader", lambda x: x["status"] == 200)[0]: x["n"] == y["n"])[-1]["readers"].update({"visitor-0": 0, "visitor-1": 0}),
        "FW3/FW9": lambda ev: [x.update(status=500) for x in hooks(ev)[:20]], "B5/FW8": turn_round, "I14": turn_round,
        "BU19": lambda ev: [x.update(status=404) for x in every(ev, "alerted", lambda x: x["final"])] + [x.pop("choice", 0) for x in every(ev, "offer")],
        "P4/A8 the conversations are not kept": lambda ev: every(ev, "talk")[-1].update(kept=False, s=end + 9, e=end + 9),
        "P4/A8 entries": lambda ev: [x.update(afresh=True) for x in every(ev, "talk", lambda x: not x["rows"])],
        "FW8 forwarded twice": lambda ev: ev.append(hooks(ev)[-1] | {}),
        "FW4": lambda ev: hooks(ev)[0].update(right=False), "FW3 a bulletin": lambda ev: [x.update(status=500) for x in every(ev, "hook", lambda x: x["kind"] == "bulletin")],
        "P4 the conversations lack": lambda ev: drop(ev, "talk", lambda x: True, lambda r: r[0] == "received" and r[4] and r[4][1] < "1"),
        "P1": lambda ev: [r.__setitem__(3, "expired") for r in rows(ev, "talk") if r[3] == "delivered"],
        "O18": lambda ev: next(r for r in rows(ev, "outbox") if r[0] in read)[4].update(never_left=True),
        "CO5": lambda ev: [r[4].update(no_courier="turn") for r in rows(ev, "outbox")], "CO3 a courier in reach did not bring it": never_brought,
        "CO3 a courier in reach did not bring the receipt": lambda ev: never_brought(ev, "no receipt"), "CO7": lambda ev: never_brought(ev, "deadline"), "CO8": lambda ev: never_brought(ev, "cancel"),
        "CO6": lambda ev: [r[4].update(couriers=[x["n"]]) for x in every(ev, "outbox") for r in x["rows"] if r[4].get("couriers")],
        "D11 waits for room": lambda ev: [r.__setitem__(2, "room") for r in rows(ev, "outbox")[::50]],
        "D11 stopped": lambda ev: next(r for r in rows(ev, "outbox") if r[0] in read).__setitem__(2, "friends"),
        "BU14/BU15": lambda ev: [x.update(answers=["" for _ in x["answers"]]) for x in every(ev, "alerted", lambda x: x["final"])],
        "BU14/BU15 a wrong": lambda ev: [x.update(answers=[a and "Safe" for a in x["answers"]]) for x in every(ev, "alerted", lambda x: x["final"])],
        "BU16": lambda ev: every(ev, "alerted", lambda x: x["ask"])[0]["tally"].__setitem__(1, 99),
        "BU7 a bulletin came twice": lambda ev: board(ev)["rows"].append(board(ev)["rows"][0]), "BU7 in force": lambda ev: board(ev).update(rows=[]),
        "BU2 a bulletin": lambda ev: board(ev)["rows"][0].__setitem__(3, "0"), "BU11": lambda ev: board(ev)["rows"][0].__setitem__(4, 500), "BU1 ": hide,
        "BU4 in force past": lambda ev: every(ev, "board", lambda x: x["n"] == short(events)[0]["n"] and x["final"])[0]["force"].append(short(events)[1][0]),
        "BU6": lambda ev: [x.update(force=[]) for x in every(ev, "board", lambda x: x["final"])],
    }


def service_changes(events: list[dict]) -> dict:
    """Those for storm_services_rig.py. Some need a record with a flood and a withdrawal."""
    setup, end = next(x for x in events if x["k"] == "setup"), max(x["s"] for x in events)
    every = lambda ev, k, test=lambda x: True: [x for x in ev if x["k"] == k and test(x)]
    exported = lambda ev, test=lambda r: True: [r for x in every(ev, "export", lambda x: x["final"]) for r in x["rows"] if test(r)]
    swept = lambda ev: [node for x in every(ev, "sweep") for node in x["nodes"] if node["state"] == "answered"]
    served = lambda ev: every(ev, "state", lambda x: x["final"] and x["state"] == "delivered" and x["more"].get("served_by"))[0]
    cell = lambda i, value, test=lambda r: True: lambda ev: [r.__setitem__(i, value) for r in exported(ev, test)]

    def second_member(ev: list) -> None:
        x, row = next((x, r) for x in every(ev, "page") for r in x["rows"] if r[7].get("role"))
        every(ev, "page", lambda y: y["n"] != x["n"] and y["n"] in setup["members"])[-1]["rows"].append(row)

    def stalled(ev: list, why: str) -> None:
        x = served(ev)
        ev.append(every(ev, "outbox", lambda y: (y["n"], y["who"]) == (x["n"], x["who"]))[-1] | {"s": end + 99, "e": end + 99, "rows": [[x["id"], "pending", why, 99, {}]]})

    def stray_is_heard(ev: list) -> None:
        x = every(ev, "offer", lambda x: x["n"] == STRAY and x["id"] and x["to"] in setup["plan"] and x["to"] != STRAY)[-1]
        every(ev, "state", lambda y: y["id"] == x["id"])[-1].update(state="delivered", reason="")
        x.update(s=end + 99, e=end + 99)

    def refused_at_half_open(ev: list) -> None:
        ev += [x | {"status": 503, "id": None, "tag": x["tag"] + "!"} for x in every(ev, "offer", lambda x: x["partial"] and not x["key"])]
    return {
        "RO1": second_member, "RO2": lambda ev: served(ev)["more"].update(served_by="nobody"), "RO3": lambda ev: stalled(ev, "answer"),
        "RO5": lambda ev: [r.__setitem__(2, "members") for x in every(ev, "outbox") for r in x["rows"]],
        "HO1 partial": lambda ev: every(ev, "outbox")[0].update(partial=True), "HO1 a half-open": lambda ev: [x.update(partial=None) for x in every(ev, "outbox")],
        "HO2": refused_at_half_open, "HO3": lambda ev: stalled(ev, "history"),
        "HO4": lambda ev: [r.__setitem__(2, "answer") for x in every(ev, "outbox") for r in x["rows"] if r[2] in ("history", "room")],
        "RV1": lambda ev: every(ev, "theft")[-1].update(status=200), "RV2": lambda ev: every(ev, "hook", lambda x: x["kind"] == "message")[0].update(who="retired"),
        "VO1": lambda ev: every(ev, "offer", lambda x: x["to"].startswith("cape-"))[0].update(barred="revoked"), "VO2": stray_is_heard,
        "EX1": lambda ev: [x["rows"].extend(x["rows"][:1]) for x in every(ev, "export")], "EX2": lambda ev: every(ev, "export", lambda x: x["who"] and x["final"])[0].update(who=""),
        "EX3 the export has a wrong state": cell(6, "true"), "EX3 the export has a wrong text": cell(10, "another's"), "D7 a final": cell(8, "expired", lambda r: r[7] == "delivered"),
        "EX4 the export has a wrong date": cell(0, "2020-01-01T00:00:00Z"), "EX4 the export has a wrong delay": cell(9, "999"),
        "EX5": lambda ev: [x["rows"].pop() for x in every(ev, "export", lambda x: x["rows"])],
        "MU1": lambda ev: [x.update(names=[]) for x in every(ev, "muted")], "MU1 a": lambda ev: [r[7].update(muted=True) for x in every(ev, "page") for r in x["rows"]],
        "HE1": lambda ev: every(ev, "sweep", lambda x: x["status"] == 403)[0].update(status=202), "HE2": lambda ev: swept(ev)[0].update(uptime_s=999),
        "HE3": lambda ev: swept(ev)[0].update(friends=99), "HE4": lambda ev: [x["warnings"].append("catching_up") for x in swept(ev)],
        "HE5": lambda ev: [x.update(state="silent") for x in swept(ev)],
    }


def doctor(events: list[dict]) -> bool:
    """Each change to a record must add a breach of the promise that it names."""
    breaches = lambda: {p: sum(not limit for *_, limit in rows) for p, rows in check(events)[0].items()}
    base = breaches()
    offers = Counter(x["tag"] for x in events if x["k"] == "offer")
    once = {x["id"]: x for x in events if x["k"] == "offer" and x["status"] == 202 and offers[x["tag"]] == 1 and "batch" not in x}
    cancelled = {x["id"] for x in events if x["k"] == "state" and x["cancel"]}
    good = lambda r: r[0] in once and r[0] not in cancelled and once[r[0]]["deadline"] == 3600
    page = next(x for x in events if x["k"] == "page" and x["after"] and x["role"] == "main" and len(x["rows"]) > 1 and good(x["rows"][0]) and good(x["rows"][1])
                and x["rows"][0][1] == x["rows"][1][1] and once[x["rows"][0][0]]["e"] < once[x["rows"][1][0]]["s"])
    id, other, at = page["rows"][0][0], page["rows"][1][0], events.index(page)
    end = max(x["s"] for x in events)
    pick = lambda ev, k, test=lambda x: True: next(x for x in ev if x["k"] == k and test(x))
    final, offer = lambda ev: pick(ev, "state", lambda x: x["id"] == id and x["final"]), lambda ev: pick(ev, "offer", lambda x: x["id"] == id)

    def strike(ev: list, k: str) -> None:
        for x in ev:
            if x["k"] == k:
                x["rows"] = [r for r in x["rows"] if r[0] != id]

    def swap(ev: list) -> None:
        for x in ev:
            if x["k"] == "page":
                x["rows"] = [{id: page["rows"][1], other: page["rows"][0]}.get(r[0], r) for r in x["rows"]]

    def cell(i: int, value: object) -> Callable:
        return lambda ev: [r.__setitem__(i, value) for x in ev if x["k"] == "page" for r in x["rows"] if r[0] == id]

    def late(ev: list, **fields: object) -> None:
        ev.append(final(ev) | {"final": False} | fields)
    acked = next(x for x in events if x["k"] == "ack" and all(x.get(k) == page.get(k) for k in ("n", "who", "reader")) and x["status"] == 200 and x["page"] >= page["number"])
    changes = {
        "B2/D2": lambda ev: strike(ev, "page"), "D12 an outcome is not": lambda ev: strike(ev, "outcomes"), "B5": swap,
        "C2": lambda ev: ev[at]["rows"].append(page["rows"][0]), "B3": cell(3, "0"), "B3/D1": cell(1, "thief"), "A6": cell(0, "other"), "B4": cell(4, 513),
        "D9": cell(5, not page["rows"][0][5]), "T7": cell(6, 9999), "A4": lambda ev: (offer(ev).update(status=429, id=None)),
        "B2/A1": lambda ev: final(ev).update(status=404), "D3": lambda ev: final(ev).update(state="failed", reason="expired"),
        "D5": lambda ev: final(ev).update(state="failed", reason="unknown"), "D7 a state went back": lambda ev: late(ev, state="pending"),
        "B2 failed before": lambda ev: late(ev, state="failed", reason="unconfirmed", s=once[id]["e"], e=once[id]["e"]),
        "T1": lambda ev: late(ev, state="pending", s=end + 4000, e=end + 4000), "T2": lambda ev: late(ev, state="failed", reason="unconfirmed", s=end + 99, e=end + 99),
        "D10": lambda ev: late(ev, state="pending", cancel=True), "I1": lambda ev: ev.append(offer(ev) | {"id": "new"}), "A2": lambda ev: offer(ev).update(copies=0),
        "C4": lambda ev: ev.append(page | {"after": 0, "number": 10**9, "s": acked["e"] + 1e-6, "role": "peek"}),
        "C1/K3": lambda ev: ev.append(page | {"rows": [], "number": 10**9, "s": page["e"] + 1e-7, "role": "peek"}),
        "D12 the outcomes repeat": lambda ev: pick(ev, "outcomes", lambda x: any(r[0] == id for r in x["rows"]))["rows"].append([id, "delivered", ""]),
        "D11": lambda ev: [x.update(rows=x["rows"][1:]) for x in [y for y in ev if y["k"] == "outbox"][::2]],
        "T9": lambda ev: late(ev, wait=8, s=end, e=end + 8),
        "I8": lambda ev: pick(ev, "alerted", lambda x: x["status"] == 200).update(counts=[0, 0, 0, 0]),
        "C3 a cursor has lost": lambda ev: pick(ev, "error").update(status=409, code="lost_place", call="inbox"),
        "O9": lambda ev: pick(ev, "error").update(code="odd"), "A7": lambda ev: ev.append({"k": "crash", "n": "n0", "s": end}),
    }
    if any(x["k"] == "setup" and "plan" in x for x in events):
        changes |= feature_changes(events) | service_changes(events)
    caught = 0

    def trial(promise: str, change: Callable) -> None:  # in a process of its own, which has a copy of the record
        try:
            change(events)
        except (StopIteration, IndexError):
            os._exit(4)
        os._exit(3 * any(p.startswith(promise) and count > base.get(p, 0) for p, count in breaches().items()))
    todo = list(changes.items())
    for some in (todo[i:i + 3] for i in range(0, len(todo), 3)):
        for promise, pid in [(promise, fork(trial, promise, change)) for promise, change in some]:
            code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
            caught += code == 3
            print({3: "caught", 4: "NOT TRIED, as this record has no such case:"}.get(code, "MISSED"), promise, flush=True)
    print(f"{caught} of {len(changes)} doctored records were caught")
    return caught < len(changes)
