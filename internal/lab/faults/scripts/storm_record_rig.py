"""What the parts of storm_rig.py share: the record, and calls to a node."""
from __future__ import annotations

import hashlib, http.client, json, os, select, subprocess, threading, time, traceback
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from storm_clients_rig import Pass
    from storm_town_rig import Node

now, INF = time.monotonic, float("inf")
TAGGED, CHOICES = "text/x-tag.", ["Safe", "Need help", "Hurt"]
LOSSES = ("wipe", "copyback", "damage", "image", "fork", "giveup", "pair", "ends", "restore", "unpack", "flood", "drown")
ROLE, STRAY, PASSPHRASE = "duty", "cape-stray", "five random words for tests"
FOREVER = 1e12  # JSON has no infinity
FINAL = ("delivered", "expired", "unknown")
CODES = {400: "bad_request bad_cursor key_reused no_such_person", 401: "unauthorized", 403: "forbidden", 404: "no_such_id may_be_lost no_such_reader",
         409: "not_awaited not_added not_removed not_kept lost_place", 413: "too_large", 429: "busy",
         500: "result_unknown internal", 503: "catching_up cloned stopping too_many_connections", 507: "disk_full"}


def sh(*args: object) -> str:
    done = subprocess.run([str(a) for a in args], capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{args}: {done.stderr.strip()}")
    return done.stdout.strip()


def spawn(work: Callable, *args: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def fork(work: Callable, *args: object) -> int:
    if pid := os.fork():
        return pid
    try:
        work(*args)
    except BaseException:
        traceback.print_exc()
    os._exit(0)


def digest(body: bytes) -> str:
    return hashlib.blake2b(body, digest_size=6).hexdigest()


def carriage(answer: dict) -> dict:
    return {k: answer[k] for k in ("never_left", "couriers", "no_courier", "served_by", "barred") if answer.get(k)}


def address(m: dict) -> str:
    return (m["person"] + "@" if m.get("person") else "") + m["to"]


def key_of(m: dict) -> str:
    return m["key"] and m["key"] + m.get("stamp", "")


def for_nobody(outcomes: list[dict]) -> list[str]:
    return [x["id"] for x in outcomes if x.get("no_such_person")]


def fields(m: dict) -> dict:
    return {k: m[k] for k in ("type", "reply_to") if m.get(k)}


def word(answer: dict) -> str | None:
    return answer.get("reason") or answer.get("state")


class Record:
    def __init__(self, path: Path) -> None:
        self.file, self.lock = open(path, "a", buffering=1), threading.Lock()

    def __call__(self, k: str, **fields: object) -> None:
        line = json.dumps({"k": k, **fields}) + "\n"
        with self.lock:
            self.file.write(line)


class Api:
    """Status 0 is no answer, and -1 a refused connection. Every error goes in the record."""

    def __init__(self, node: Node | Pass, record: Callable) -> None:
        self.node, self.record, self.local = node, record, threading.local()

    def __call__(self, path: str, body: bytes | None = None, key: str = "", timeout: float = 25, method: str | None = None) -> tuple[int, dict, float, float]:
        s, c = now(), getattr(self.local, "c", None)
        if c and (not c.sock or select.select([c.sock], [], [], 0)[0]):
            c.close()
            c = None
        try:
            if not c:
                c = self.local.c = http.client.HTTPConnection("127.0.0.1", self.node.api, timeout=timeout)
                try:
                    c.connect()
                except OSError:
                    self.local.c = None
                    return -1, {}, s, now()
            c.sock.settimeout(timeout)
            c.request(method or ("GET" if body is None else "POST"), path, body, {"Authorization": "Bearer " + self.node.token} | ({"Idempotency-Key": key} if key else {}))
            reply = c.getresponse()
            text = reply.read()
        except (OSError, http.client.HTTPException):
            c.close()
            self.local.c = None
            return 0, {}, s, now()
        try:
            answer = {"csv": text.decode()} if reply.getheader("Content-Type", "").startswith("text/csv") else json.loads(text)
        except ValueError:
            answer = {"code": "NOT JSON", "error": text[:200].decode(errors="replace")}
        if reply.status >= 300:
            self.record("error", n=self.node.name, s=s, e=now(), call=path.split("?")[0].split("/")[2], status=reply.status, code=answer.get("code"),
                        text=answer.get("error", "")[:160], retry=reply.getheader("Retry-After"))
        return reply.status, answer, s, now()
