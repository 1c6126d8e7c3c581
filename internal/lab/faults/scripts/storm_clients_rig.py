"""The clients of storm_rig.py. Each node's are one process, and record all that they send and get."""
from __future__ import annotations

import argparse, base64, csv, heapq, http.server, io, itertools, json, mmap, queue, random, subprocess, threading, time, traceback
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import TYPE_CHECKING
from urllib.parse import quote

from storm_record_rig import Api, CHOICES, ROLE, Record, TAGGED, address, carriage, digest, fields, for_nobody, key_of, now, spawn, word

if TYPE_CHECKING:
    from storm_town_rig import Node, Storm


class Client:
    def __init__(self, node: Node, names: list[str], busy: list[str], o: argparse.Namespace, phase: mmap.mmap) -> None:
        self.n, self.names, self.busy, self.o, self.phase = node.name, names, busy, o, phase
        self.record = Record(o.out / f"client-{node.name}.jsonl")
        self.api, self.count = Api(node, self.record), itertools.count()
        self.ids, self.keyed, self.alerts, self.due, self.lock = [], [], [], [], threading.Lock()
        self.rng = lambda what: random.Random(f"{o.seed} {node.name} {what}")
        self.prefix, self.share = node.name, 1

    def workers(self) -> list[threading.Thread]:
        return [spawn(work, self.rng(work.__name__)) for work in (self.reader, self.outcomes, self.poller, self.waiter, self.waiter, self.timer, self.timer)]

    def saw(self, rows: list, reader: str) -> None:
        pass

    def poll_more(self, r: random.Random) -> None:
        pass

    def run(self) -> None:
        streams = 4 if self.n in self.busy else 1
        rate = self.share * self.o.rate * (0.6 / len(self.busy) / streams if self.n in self.busy else 0.4 / len(self.names))
        senders = [spawn(self.sender, self.rng(i), rate) for i in range(streams)]
        for thread in senders + self.workers():
            thread.join()
        for id in dict.fromkeys(self.ids):
            self.sent(id, final=True)
        for id in self.alerts:
            self.look_at_alert(id, final=True)
        self.outbox(final=True)

    def letter(self, r: random.Random, to: str | None = None) -> dict:
        to = to or r.choices([r.choice(self.busy), r.choice(self.names), self.n, "nobody"], [50, 43, 6, self.o.absent])[0]
        size = r.choices([0, r.randrange(900), r.randrange(5000), r.randrange(65536), 65536], [40, 45, 12, self.o.large, self.o.large / 6])[0]
        tag = f"{self.prefix}.{next(self.count)}"
        body = (tag + "|").encode()
        key = tag if r.random() < 0.5 else ""
        return {"tag": tag, "to": to, "body": body + r.randbytes(max(0, size - len(body))), "key": key, "stamp": self.stamp() if key and r.random() < 0.7 else ""}

    def stamp(self) -> str:
        stamp = self.api("/v1/key-stamp")[1].get("stamp")
        return "." + stamp if stamp else ""

    def note(self, r: random.Random, m: dict, deadline: int, urgent: bool, status: int, answer: dict, s: float, e: float, **more: object) -> None:
        id = answer.get("id") if status == 202 else None
        self.record("offer", n=self.n, tag=m["tag"], to=m["to"], sum=digest(m["body"]), size=len(m["body"]), key=m["key"], deadline=deadline, urgent=urgent,
                    status=status, id=id, copies=answer.get("copies"), code=answer.get("code"), partial=answer.get("partial"), barred=answer.get("barred"), s=s, e=e, **more,
                    **{k: m[k] for k in ("person", "type", "reply_to", "choice", "question", "stamp") if m.get(k)})
        if id:
            self.ids.append(id)
            if m["key"] == m["tag"] and len(m["body"]) < 5000:
                self.keyed.append(m)
            with self.lock:
                if r.random() < self.o.cancels:
                    heapq.heappush(self.due, (e + r.choice([0, 0, 0.01, 0.1, 1, 5]), "cancel", id))
                if deadline < 60 and r.random() < 0.3:
                    heapq.heappush(self.due, (e + deadline + 2.05, "sent", id))

    def send(self, r: random.Random, m: dict, deadline: int, urgent: bool) -> int:
        query = "".join(f"&{k}={quote(v, safe='')}" for k, v in fields(m).items()) + {True: "&couriers=true", False: "&couriers=false", None: ""}[m.get("couriers")]
        status, answer, s, e = self.api(f"/v1/{'conversations' if m.get('say') else 'send'}/{address(m)}?deadline={deadline}s{query}" + "&urgent=true" * urgent, m["body"], key_of(m))
        if status != -1:
            self.note(r, m, deadline, urgent, status, answer, s, e, couriers=m.get("couriers"), say=m.get("say"))
        return status

    def sender(self, r: random.Random, rate: float) -> None:
        while self.phase[0] == 0:
            if self.phase[1]:
                time.sleep(0.05)
                continue
            deadline, urgent, kind, cost = r.choices([1, 2, 5, 15, 3600], [8, 7, 10, 10, 65])[0], r.random() < 0.04, r.random(), 1
            if kind < 0.03:
                to = [self.letter(r)["to"] for _ in range(3)]
                batch = [m for m in (self.letter(r, r.choice(to)) for _ in range(r.choice([2, 5, 20, 60]))) if len(m["body"]) < 3000]
                batch += [r.choice(self.keyed)] if self.keyed and r.random() < 0.3 else []
                text = json.dumps({"messages": [{"to": address(m), "body": base64.b64encode(m["body"]).decode(), "key": key_of(m), **fields(m)} for m in batch]})
                status, answer, s, e = self.api(f"/v1/batch?deadline={deadline}s" + "&urgent=true" * urgent, text.encode())
                serial, cost = next(self.count), len(batch) / 2 + 1
                for i, m in enumerate(batch if status != -1 else []):
                    result = answer["results"][i] if status == 200 else answer
                    self.note(r, m, deadline, urgent, result.get("status", status), result, s, e, batch=serial, place=i)
                for m in batch if status in (0, 500) else []:
                    if m["key"]:
                        self.insist(r, m, deadline, urgent)
            elif kind < 0.03 + self.o.alerts:
                self.alert(r, max(deadline, 2), urgent)
            elif kind < 0.04 + self.o.alerts and self.keyed:
                used = r.choice(self.keyed)
                m = self.letter(r) | {"key": used["key"], "stamp": used.get("stamp", "")}
                self.send(r, m, deadline, urgent)
            elif kind < 0.1 + self.o.alerts and self.keyed:
                self.send(r, r.choice(self.keyed[-r.choice([3, 50, 5000]):]), deadline, urgent)
            else:
                self.insist(r, self.letter(r), deadline, urgent)
            time.sleep(min(r.expovariate(rate / cost), 3))

    def insist(self, r: random.Random, m: dict, deadline: int, urgent: bool) -> None:
        status = self.send(r, m, deadline, urgent)
        open_ = status in (0, 500)
        while m["key"] and status != 202 and (open_ or r.random() < 0.3) and self.phase[0] == 0:
            time.sleep(r.choice([0.005, 0.05, 0.2]))
            status = self.send(r, m, deadline, urgent)
        if status == -1:
            time.sleep(0.02)

    def alert(self, r: random.Random, deadline: int, urgent: bool, ask: Sequence[str] = ()) -> None:
        m = self.letter(r)
        names, m["body"] = r.sample(self.names, r.randint(2, len(self.names))), m["body"][:2000]
        text = json.dumps({"list": "\n".join(names), "body": base64.b64encode(m["body"]).decode()}).encode()
        extra = {k: v for k, v in fields(m).items() if k == "type" or "." in v}  # roll calls that reply to one name with no dot share a tally
        for _ in range(r.choice([1, 1, 2])):
            status, answer, s, e = self.api(f"/v1/alerts?deadline={deadline}s" + "&urgent=true" * urgent + f"&ask={quote(','.join(ask))}" * bool(ask)
                                            + "".join(f"&{k}={quote(v, safe='')}" for k, v in extra.items()), text, m["tag"] + m["stamp"])
            self.record("alert", n=self.n, tag=m["tag"], names=names, sum=digest(m["body"]), deadline=deadline, urgent=urgent, status=status, id=answer.get("id"), s=s, e=e,
                        ask=ask, **extra)
        if status == 202:
            self.alerts.append(answer["id"])
            if r.random() < 0.25:
                with self.lock:
                    heapq.heappush(self.due, (e + r.choice([0, 0.05, 1]), "stop", answer["id"]))

    def look_at_alert(self, id: str, final: bool = False) -> None:
        status, answer, s, e = self.api("/v1/alerts/" + id)
        if status in (200, 404):
            self.record("alerted", n=self.n, id=id, status=status, s=s, e=e, final=final, cancelled=answer.get("cancelled"), ask=answer.get("ask"),
                        answers=[x.get("answer", "") for x in answer.get("recipients", [])], tally=[answer.get(w) for w in ("answers", "unanswered", "unreached")],
                        counts=[answer.get(w) for w in ("unsent", "pending", "delivered", "failed")],
                        who=[[x["to"], x.get("id"), x["state"], x.get("reason", "")] for x in answer.get("recipients", [])])

    def waiter(self, r: random.Random) -> None:
        while self.phase[0] == 0:
            time.sleep(r.uniform(0.01, 0.2))
            if self.ids:
                self.sent(self.ids[-1], cancel=r.random() < self.o.cancels, wait=8)

    def sent(self, id: str, cancel: bool = False, final: bool = False, wait: int = 0) -> None:
        status, answer, s, e = self.api(f"/v1/sent/{quote(id)}" + "/cancel" * cancel + f"?wait={wait}s" * bool(wait), b"" if cancel else None)
        if status != -1 or final:
            self.record("state", n=self.n, id=id, status=status, state=answer.get("state"), reason=answer.get("reason"), to=answer.get("to"), cancel=cancel, final=final, wait=wait, s=s, e=e,
                        more=carriage(answer), for_nobody=for_nobody([answer]))

    def timer(self, r: random.Random) -> None:
        while self.phase[0] < 2:
            with self.lock:
                job = heapq.heappop(self.due) if self.due and self.due[0][0] <= now() else None
            if not job:
                time.sleep(0.01)
            elif job[1] == "stop":
                status, _, s, e = self.api(f"/v1/alerts/{job[2]}/cancel", b"")
                self.record("stop", n=self.n, id=job[2], status=status, s=s, e=e)
            else:
                self.sent(job[2], cancel=job[1] == "cancel")

    def outbox(self, final: bool = False) -> None:
        start, cursor, rows, partial = now(), "", [], False
        while True:
            status, answer, _, e = self.api("/v1/outbox" + (f"?after={quote(cursor)}" if cursor else ""))
            if status != 200:
                return
            partial = partial or answer.get("partial")
            if not answer["messages"]:
                return self.record("outbox", n=self.n, s=start, e=e, rows=rows, final=final, partial=partial)
            rows, cursor = rows + [[m["id"], word(m), m["waiting_for"], m["age_s"], carriage(m)] for m in answer["messages"]], answer["cursor"]

    def poller(self, r: random.Random) -> None:
        while self.phase[0] < 2:
            time.sleep(r.uniform(0.02, 0.2))
            if self.ids:
                self.sent(r.choice(self.ids[-r.choice([3, 30, 300, 100000]):]))
            if r.random() < 0.06:
                self.outbox()
            if self.alerts and r.random() < 0.15:
                self.look_at_alert(r.choice(self.alerts[-3:]))
            self.poll_more(r)

    def outcomes(self, r: random.Random) -> None:
        cursor, lazy, had, warned = "", r.random() < 0.3, set(), False
        while True:
            last = self.phase[0] == 2
            status, answer, s, e = self.api("/v1/outcomes?wait=" + ("300ms" if self.phase[0] else "6s") + (f"&after={quote(cursor)}" if cursor else ""))
            if status == 200:
                cursor, new = answer["cursor"], [x for x in answer["outcomes"] if not warned or (x["id"], word(x)) not in had]
                had |= {(x["id"], word(x)) for x in new}
                if new or not answer["outcomes"]:
                    self.record("outcomes", n=self.n, s=s, e=e, rows=[[x["id"], word(x), x["to"]] for x in new], for_nobody=for_nobody(new), partial=answer.get("partial"))
            elif answer.get("code") == "lost_place":  # as the manual says: go on from that cursor, and skip what has been had
                cursor, warned = answer["cursor"], True
                continue
            if last and not answer.get("outcomes"):
                return
            time.sleep(r.uniform(0, 8) if lazy and self.phase[0] == 0 else 0.03)

    def reader(self, r: random.Random, name: str = "") -> None:
        """With a cursor: reads on, acknowledges late, and now and then reads from an older cursor or from none. Plain: reads, then acknowledges."""
        plain, lazy, serial, saved = r.random() < self.o.plain, r.random() < 0.3, itertools.count(1), []
        had, may_repeat = set(), set()

        def page(after: tuple[int, str] | None, role: str) -> tuple[tuple[int, str] | None, int]:
            limit, wait = r.choice([1, 7, 1024, 1024, 1024]), r.choice(["300ms", "6s"]) if role == "main" and not self.phase[0] else "100ms" if role == "main" else "0s"
            status, answer, s, e = self.api(f"/v1/inbox?wait={wait}&limit={limit}" + f"&reader={name}" * bool(name) + (f"&after={quote(after[1])}" if after else ""))
            if answer.get("code") == "lost_place" and after and role == "main":  # as for outcomes, but a repeat must be marked
                may_repeat.update(had)
                return (after[0], answer["cursor"]), 1
            if status != 200:
                return None, 0
            rows = [row_of(m) for m in answer["messages"] if not (m.get("recovered") and m["id"] in may_repeat)]
            if answer["messages"] and not rows:
                return (after[0] if after else 0, answer["cursor"]), 1
            number = next(serial)
            if role == "main":
                had.update(row[0] for row in rows)
                self.saw(rows, name)
            self.record("page", n=self.n, reader=name, number=number, after=after[0] if after else 0, role=role, limit=limit, rows=rows, s=s, e=e, cursor=answer["cursor"], partial=answer.get("partial"))
            return (number, answer["cursor"]), len(rows)

        def ack(place: tuple[int, str]) -> None:
            status, a, s, e = self.api("/v1/inbox/ack" + f"?reader={name}" * bool(name), json.dumps({"cursor": place[1]}).encode())
            if status != -1:
                self.record("ack", n=self.n, reader=name, page=place[0], status=status, copies=a.get("copies"), s=s, e=e)

        lag, hoards = r.choice([0, 3, 30, 200]), self.o.hoard and self.prefix == self.busy[0]
        plain, lag = plain and not hoards, lag if self.prefix == self.n or self.o.hoard else min(lag, 30)  # a person's inbox is small
        while True:
            last = self.phase[0] == 2
            place, got = page(None if plain or not saved else saved[-1], "main")
            if place and plain:
                got and ack(place)
            elif place:
                saved.append(place)
                if self.phase[2] and got == 0 and len(saved) > 1:  # in a calm it catches up with its acknowledgements
                    del saved[:-1]
                    ack(saved[0])
                elif len(saved) > lag and r.random() < 0.3 and not hoards:
                    del saved[:len(saved) - lag - 1]
                    ack(saved[0])
                if r.random() < 0.05:
                    page(r.choice([None, r.choice(saved)]), "peek")
            if last and not got:
                return place and ack(place)
            time.sleep(r.uniform(0, 6) if lazy and self.phase[0] == 0 and r.random() < 0.2 else 0.002 if got or last else 0.02)


TYPES = ["text/plain", "image/jpeg", "application/ld+json; charset=utf-8", "a/" + "b" * 125]


def row_of(m: dict) -> list:
    """A message as the record has it. The answer to a roll call has no room for a tag in its body, so its type has that."""
    body, kind = base64.b64decode(m.get("body") or ""), m.get("type", "")
    tag = kind[len(TAGGED):] if kind.startswith(TAGGED) else body[:80].split(b"|")[0].decode(errors="replace")
    return [m["id"], m.get("from"), tag, digest(body), m.get("hops"), m.get("urgent", False), m.get("age_s"),
            {k: m[k] for k in ("type", "reply_to", "ask", "person", "from_person", "recovered", "role", "muted") if m.get(k)}]


class Pass:
    """Stands for a node in an Api, with a token that the storm may replace."""

    def __init__(self, node: Node, file: Path) -> None:
        self.name, self.api, self.file = node.name, node.api, file

    token = property(lambda self: self.file.read_text())


class Desk(Client):
    """The owner's client, or a person's with her own token."""

    def __init__(self, node: Node, who: str, storm: Storm, record: Record) -> None:
        super().__init__(node, [n.name for n in storm.nodes], storm.busy, storm.o, storm.phase)
        self.node, self.who, self.storm, self.plan, self.file = node, who, storm, storm.plan, record
        self.mine = self.plan[self.n]["desks"].get(who, {"readers": [], "talks": False})
        self.record = lambda k, **fields: record(k, **{"who": who} | fields)  # an alert has its recipients under that word
        self.api = Api(Pass(node, storm.tmp / f"token-{self.n}-{who}") if who else node, self.record)
        self.rng = lambda what: random.Random(f"{self.o.seed} {self.n} {who} {what}")
        self.prefix, self.questions = self.n + "-" * bool(who) + who, queue.Queue()
        self.dead_tokens = []
        self.share = 1 / len(self.plan[self.n]["desks"])

    def workers(self) -> list:
        jobs = [(self.reader, name) for name in self.mine["readers"]] + [(w,) for w in (self.outcomes, self.poller, self.waiter, self.timer)]
        jobs += [(self.talk,)] * self.mine["talks"] + [(self.export,), (self.muter,)]
        if not self.who:
            own = self.plan[self.n]
            jobs += [(self.answer,), (self.board,), (self.watch,)] + [(self.crier,)] * own["crier"] + [(self.guests,)] * own["guests"] + [(self.visitor,)] * own["visitors"]
            jobs += [(self.sweeper,), (self.revoker,), (self.thief,)]
        return [spawn(job[0], self.rng(f"{job[0].__name__} {i}"), *job[1:]) for i, job in enumerate(jobs)]

    def letter(self, r: random.Random, to: str | None = None) -> dict:
        m = super().letter(r, to or r.choices([r.choice(self.plan[self.n]["pals"]), ROLE, None], [25, 15 * bool(self.storm.members), 60])[0])
        there = self.plan.get(m["to"], {"desks": [""], "guests": False})
        m["person"] = r.choices([r.choice(list(there["desks"])), "ghost", "guest"], [90, 2, 25 * there["guests"]])[0]
        m["type"] = r.choice(TYPES) if r.random() < 0.3 else ""
        m["reply_to"] = r.choice([r.choice(self.ids or ["x"]), "z" * 127]) if r.random() < 0.15 else ""
        m["say"] = self.mine["talks"] and len(m["body"]) < 3000 and m["to"] != "nobody" and r.random() < 0.3
        m["couriers"] = None if m["say"] or self.plan[self.n]["couriers"] else r.choices([None, True, False], [50, 45, 5])[0]
        return m | {"person": "", "couriers": None} if m["to"] == ROLE else m

    def alert(self, r: random.Random, deadline: int, urgent: bool) -> None:
        if not self.who and not self.plan[self.n]["couriers"]:  # an alert asks for no couriers, and would keep all later mail from them
            super().alert(r, deadline, urgent, CHOICES if r.random() < 0.7 else [])

    def saw(self, rows: list, reader: str) -> None:
        for row in rows if reader == self.mine["readers"][0] else []:
            if row[7].get("ask"):
                self.questions.put(row)

    def answer(self, r: random.Random) -> None:
        """Answers roll calls, and changes its mind now and then."""
        had = []
        while self.phase[0] == 0:
            try:
                had.append(question := self.questions.get(timeout=r.uniform(0.5, 4)))
            except queue.Empty:
                question = r.choice(had[-6:] + [None])
            if question and not self.phase[1] and r.random() < 0.85:
                tag, choice = f"{self.prefix}.{next(self.count)}", r.choice(CHOICES + ["perhaps"])
                self.insist(r, {"tag": tag, "to": question[1], "body": r.choice([str, str.upper, str.lower])(choice).encode(), "key": tag, "stamp": self.stamp(), "type": TAGGED + tag,
                                "reply_to": question[0], "choice": choice, "question": question[2]}, r.choice([2, 3600, 3600]), False)

    def watch(self, r: random.Random) -> None:
        while self.phase[0] < 2:
            time.sleep(r.uniform(1, 3))
            status, a, s, e = self.api("/v1/status")
            if status == 200:
                people = self.api("/v1/people")[1].get("people", [])
                self.record("look", n=self.n, s=s, e=e, open=a["mail"]["caught_up"], used=max([a["mail"]["inbox_used"]] + [p["inbox_used"] for p in people]), covered=a["mail"]["covered"],
                            warnings=[w["code"] for w in a["warnings"]], readers={x["name"]: x["unread"] for x in a["readers"]},
                            half_open=a["mail"].get("closed", {}).get("half_open"), held_up=[x["from"] for x in a["mail"].get("held_up", [])])

    def export(self, r: random.Random) -> None:
        while True:
            last = self.phase[0] == 2
            status, a, s, e = self.api("/v1/export")
            if status == 200:
                self.record("export", n=self.n, s=s, e=e, final=last, rows=[[*row[:-1], row[-1][:40]] for row in csv.reader(io.StringIO(a["csv"]))][1:])
            if last:
                return
            self.storm.until(r.uniform(5, 40), lambda: time.sleep(0.5) or self.phase[0] == 2)

    def muter(self, r: random.Random) -> None:
        names = [*self.plan[self.n]["pals"], *self.busy]
        while self.phase[0] < 2:
            time.sleep(r.uniform(0.5, 3))
            if not self.phase[0] and r.random() < 0.3:
                name, on = r.choice(names), r.random() < 0.5
                status, a, s, e = self.api("/v1/muted/" + name, b"", method="PUT" if on else "DELETE")
                self.record("mute", n=self.n, name=name, on=on, status=status, copies=a.get("copies"), partial=a.get("partial"), s=s, e=e)
            status, a, s, e = self.api("/v1/muted")
            if status == 200:
                self.record("muted", n=self.n, names=a["muted"], partial=a.get("partial"), s=s, e=e)

    def sweeper(self, r: random.Random) -> None:
        """Every node tries, though only the office may."""
        while self.phase[0] < 2:
            status, a, s, e = self.api("/v1/health?for=10s", "\n".join([*self.names, "nobody"]).encode())
            got = status
            while got in (200, 202) and not (a["over"] and "nodes" in a):
                time.sleep(0.5)
                got, a, _, e = self.api(f"/v1/health/{a['id']}?nodes=true")
            self.record("sweep", n=self.n, status=status, nodes=a.get("nodes", []), s=s, e=e)
            self.storm.until(r.uniform(0, 3) if self.plan[self.n]["office"] else 30, lambda: time.sleep(0.5) or self.phase[0] == 2)

    def command(self, *args: str) -> subprocess.CompletedProcess:
        return subprocess.run([self.storm.program, *args, "--dir", self.storm.tmp / f"dir-{self.n}"], capture_output=True, text=True)

    def with_token(self, token: str) -> Api:
        return Api(SimpleNamespace(name=self.n, api=self.node.api, token=token), lambda *a, **k: None)

    def watch_token(self, token: str, label: str, since: float) -> None:
        """The thief gets a token that was ended after `since`, if the same run of the node refuses it and then has all its copies made."""
        def is_safe() -> bool:
            time.sleep(0.2)
            a = self.api("/v1/status")[1]
            return a.get("uptime_s", 0) > now() - since and a["mail"]["covered"] and a["mail"]["caught_up"]
        api = self.with_token(token)
        if api("/v1/muted")[0] == 401 and self.storm.until(5, is_safe):
            self.dead_tokens.append((label, api, now()))

    def revoker(self, r: random.Random) -> None:
        """Adds tokens and revokes them a while later, so that an old copy of the folder has some."""
        for k in itertools.count():
            if self.phase[0]:
                return
            made = self.command("token", "add", label := f"phone-{k}", "--can", "read")
            self.storm.rest(r.uniform(2, 10))
            s = now()
            if not made.returncode and not self.command("token", "revoke", label).returncode:
                self.watch_token(made.stdout.split()[0], label, s)

    def thief(self, r: random.Random) -> None:
        while self.phase[0] < 2:
            time.sleep(r.uniform(0.1, 0.6))
            for label, api, since in self.dead_tokens[-3:] + r.sample(self.dead_tokens, min(1, len(self.dead_tokens))):
                status, _, s, e = api("/v1/muted")
                if status > 0:
                    self.record("theft", n=self.n, label=label, since=since, status=status, s=s, e=e)

    def poll_more(self, r: random.Random) -> None:
        other = r.choice(self.neighbours)
        if other is not self and other.ids and r.random() < 0.05:  # nobody may see or cancel another's mail
            status, answer, s, e = self.api(f"/v1/sent/{other.ids[-1]}" + (verb := r.choice(["", "/cancel", "/couriers"])), b"" if verb else None)
            self.record("pry", n=self.n, status=status, answer=answer, s=s, e=e)
        if self.ids and r.random() < 0.05:
            status, answer, s, e = self.api(f"/v1/sent/{(id := r.choice(self.ids[-5:]))}/couriers", b"")
            self.record("wish", n=self.n, id=id, status=status, s=s, e=e)

    def visitor(self, r: random.Random) -> None:
        """Makes a reader, reads for a while, and removes it."""
        for k in itertools.count():
            time.sleep(r.uniform(0, 5))
            if self.phase[0]:
                return
            name, cursor, end = f"visitor-{k}", "", now() + r.uniform(1, 20)
            self.record("reader", n=self.n, reader=name, did="begin", status=0, s=now(), e=now())
            while now() < end and not self.phase[0]:
                cursor = self.visit(self.api, f"reader={name}", cursor, r, reader=name)
            while True:
                status, a, s, e = self.api("/v1/readers/" + name, method="DELETE")
                if status != -1:
                    self.record("reader", n=self.n, reader=name, did="remove", status=status, copies=a.get("copies"), s=s, e=e)
                if status in (200, 404) or self.phase[0] == 2:
                    break
                time.sleep(0.3)

    def visit(self, api: Api, query: str, cursor: str, r: random.Random, **more: object) -> str:
        status, a, s, e = api(f"/v1/inbox?wait=500ms&{query}" + f"&after={quote(cursor)}" * bool(cursor))
        if status == 200:
            self.record("visit", n=self.n, s=s, e=e, rows=[row_of(m) for m in a["messages"]], partial=a.get("partial"), **more)
            if r.random() < 0.5:
                api(f"/v1/inbox/ack?{query}", json.dumps({"cursor": a["cursor"]}).encode())
        time.sleep(r.uniform(0.05, 0.5))
        return a.get("cursor", cursor)  # also that of lost_place

    def guests(self, r: random.Random) -> None:
        """Gives the name `guest` to one person after another. Each reads, writes a little, and is removed."""
        def person(verb: str) -> str | None:
            s, done = now(), self.command("person", verb, "guest")
            self.record("tenancy", n=self.n, guest=who, did=verb, ok=not done.returncode, text=done.stderr[:160] * bool(done.returncode), s=s, e=now())
            return done.stdout.strip() if not done.returncode else "" if verb == "remove" and "no such person" in done.stderr else time.sleep(1)
        for k in itertools.count():
            time.sleep(r.uniform(0, 4))
            if self.phase[0]:
                return
            who, guest = f"guest{k}", None
            if token := person("add"):
                (self.storm.tmp / f"token-{self.n}-{who}").write_text(token.split()[0])
                guest, cursor, end = Desk(self.node, who, self.storm, self.file), "", now() + r.uniform(3, 25)
                while now() < end and not self.phase[0]:
                    cursor = self.visit(guest.api, "", cursor, r, guest=who)
                    if r.random() < 0.3 and not self.phase[1]:
                        guest.send(r, guest.letter(r, r.choice(self.names)), 3600, False)
                guest.outbox()
            since = now()
            while (gone := person("remove")) is None and self.phase[0] < 2:
                pass
            if guest and gone is not None:
                status, answer, s, e = guest.api("/v1/inbox")
                self.record("pry", n=self.n, status=status, answer="a removed person's token", s=s, e=e)
                self.watch_token(token.split()[0], who, since)

    def talk(self, r: random.Random) -> None:
        """Follows the conversations as the page does, and marks what it has shown."""
        cursor = ""
        while True:
            last = self.phase[0] == 2
            status, a, s, e = self.api("/v1/conversations?wait=1s" + f"&after={quote(cursor)}" * bool(cursor))
            if status == 200:
                cursor, unread = a["cursor"], defaultdict(list)
                self.record("talk", n=self.n, s=s, e=e, kept=a["kept"], afresh=a["afresh"], full=a["full"], trouble=a["trouble"], partial=a.get("partial"), for_nobody=for_nobody(a["entries"]),
                            rows=[[x["kind"], x.get("id"), x.get("with"), word(x), row_of(x)[2:4] if "body" in x else None] for x in a["entries"] if x["kind"] != "read"])
                for x in a["entries"]:
                    if x.get("unread"):
                        unread[x["with"]].append(x["id"])
                for name, ids in unread.items():
                    self.api(f"/v1/conversations/{name}/read", json.dumps({"ids": ids[:500]}).encode())
                if not a["kept"]:
                    self.api("/v1/conversations", b"", method="PUT")
            if last and not a.get("entries") and a.get("kept", True):
                return
            time.sleep(0.02 if last else r.uniform(0.3, 2))

    def crier(self, r: random.Random) -> None:
        """Sends, repeats, replaces and withdraws bulletins."""
        live = []
        while self.phase[0] == 0:
            time.sleep(min(r.expovariate(1 / 5), 8))
            if self.phase[1]:
                continue
            tag, life, kind = f"{self.n}.b{next(self.count)}", r.choice([2, 10, 45, 90, 3600]), r.choices(["new", "replace", "withdraw"], [6, 2, 2])[0] if live else "new"
            old, body = live.pop(r.randrange(len(live))) if kind != "new" else None, (tag + "|").encode() + r.randbytes(r.choice([0, 100, 980]))
            for _ in range(r.choice([1, 2]) if kind == "new" else 1):
                status, a, s, e = (self.api("/v1/bulletins/" + old, method="DELETE") if kind == "withdraw" else
                                   self.api(f"/v1/bulletins?for={life}s" + (f"&replaces={old}" if old else ""), body, "" if old else tag))
                if status != -1:
                    self.record("cry", n=self.n, did=kind, tag=tag, sum=digest(body), life=life, old=old, id=a.get("id"), status=status, s=s, e=e)
            live += [a["id"]] if status == 202 else [old] if old and status in (-1, 429, 503, 507) else []

    def board(self, r: random.Random) -> None:
        cursor = ""
        while True:
            last = self.phase[0] == 2
            status, a, s, e = self.api(f"/v1/bulletins?wait={0 if last else 2}s" + f"&after={quote(cursor)}" * bool(cursor))
            if status == 200:
                cursor = a["cursor"]
                self.record("board", n=self.n, s=s, e=e, force=a["in_force"], rows=[row_of(b)[:4] + [b["age_s"], b["left_s"]] for b in a["bulletins"]], final=last)
            if last:
                return
            time.sleep(0.05)


def house(node: Node, storm: Storm) -> None:
    record = Record(storm.o.out / f"client-{node.name}.jsonl")
    desks = [Desk(node, who, storm, record) for who in storm.plan[node.name]["desks"]]
    threading.excepthook = lambda a: record("harness", s=now(), text="".join(traceback.format_exception(a.exc_value))[-400:])
    for desk in desks:
        desk.neighbours = desks
    for thread in [spawn(desk.run) for desk in desks]:
        thread.join()


def webhook(storm: Storm) -> None:
    """The server of all forwards. Under load it refuses some calls, and takes some without an answer."""
    record, r = Record(storm.o.out / "webhook.jsonl"), random.Random(storm.o.seed)

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, log_message = "HTTP/1.1", lambda *_: None

        def do_POST(self) -> None:
            m, (n, _, who) = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), self.path[1:].partition("/")
            status = 204 if storm.phase[2] else r.choices([204, 500, 302, 0], [985, 5, 5, 5])[0]
            record("hook", n=n, who=who, s=now(), e=now(), kind=m["kind"], row=row_of(m), status=status,
                   right=self.headers["Idempotency-Key"] == m["id"] and self.headers["Authorization"] == "Bearer secret")
            self.close_connection = not status
            if status:
                self.wfile.write(b"HTTP/1.1 %d X\r\nLocation: /elsewhere\r\nContent-Length: 0\r\n\r\n" % status)
    http.server.ThreadingHTTPServer.request_queue_size, http.server.ThreadingHTTPServer.handle_error = 256, lambda *_: None
    http.server.ThreadingHTTPServer(("127.0.0.1", 11999), Handler).serve_forever()
