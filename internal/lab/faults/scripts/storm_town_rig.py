"""The nodes, wires and faults of storm_rig.py."""
from __future__ import annotations

import argparse, asyncio, concurrent.futures, contextlib, fcntl, functools, heapq, itertools, json, mmap, os, random, select, shutil, signal, socket, ssl, struct, subprocess, tempfile, threading, time, traceback, urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.parse import quote

from storm_record_rig import Api, FOREVER, LOSSES, PASSPHRASE, ROLE, Record, STRAY, fork, now, sh, spawn
from storm_clients_rig import Client, house, webhook


def carry_streams(links: list[dict], flags: mmap.mmap, seed: int) -> None:
    """The wires of WebSocket links. A cut holds the bytes up, as TCP does, and now and then ends the connection. Loss is delay."""
    r = random.Random(seed)

    async def pipe(source: asyncio.StreamReader, sink: asyncio.StreamWriter, way: int, link: dict) -> None:
        while data := await source.read(1 << 16):
            await asyncio.sleep(link["delay"] + len(data) * 8 / link["kbit"] / 1000 + 0.2 * (flags[way] == 30 and r.random() < 0.3))
            while flags[way] == 100:
                if await asyncio.sleep(0.05) or r.random() < 0.005:
                    return
            sink.write(data)
            await sink.drain()

    async def serve(link: dict, near_in: asyncio.StreamReader, near_out: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(near_out):
            far_in, far_out = await asyncio.open_connection("127.0.0.1", link["to"])
            pipes = [asyncio.create_task(pipe(near_in, far_out, link["there"], link)), asyncio.create_task(pipe(far_in, near_out, link["back"], link))]
            await asyncio.wait(pipes, return_when=asyncio.FIRST_COMPLETED)
            for task in pipes:
                task.cancel()
            far_out.close()
            await asyncio.gather(*pipes, return_exceptions=True)

    async def run() -> None:
        servers = [await asyncio.start_server(functools.partial(serve, link), "127.0.0.1", link["port"]) for link in links]
        await asyncio.gather(*(server.serve_forever() for server in servers))
    asyncio.run(run())


def carry(ways: list[dict], flags: mmap.mmap, seed: int) -> None:
    """The wires. flags[i] is the percentage that way i loses."""
    poll, by_fd, flying, order, r = select.epoll(), {}, [], itertools.count(), random.Random(seed)
    for way in ways:
        by_fd[way["in"].fileno()] = way
        poll.register(way["in"], select.EPOLLIN)
    while True:
        for fd, _ in poll.poll(max(0, flying[0][0] - now()) if flying else 1):
            w = by_fd[fd]
            try:
                for _ in range(64):
                    packet, t = w["in"].recv(2048), now()
                    if flags[w["i"]] and r.random() * 100 < flags[w["i"]] or w["free"] - t > 0.25:
                        continue
                    w["free"] = max(w["free"], t) + (len(packet) + 28) * 8 / w["kbit"] / 1000
                    heapq.heappush(flying, (w["free"] + w["delay"] * (1 + 0.1 * r.random()), next(order), w, packet))
            except OSError:
                pass
        t = now()
        while flying and flying[0][0] <= t:
            _, _, w, packet = heapq.heappop(flying)
            try:
                w["out"].sendto(packet, w["to"])
            except OSError:
                pass


def shape(kind: str, n: int, r: random.Random) -> list[tuple[int, int]]:
    pairs = {"line": [(i, i + 1) for i in range(n - 1)], "star": [(0, i) for i in range(1, n)], "tree": [((i - 1) // 2, i) for i in range(1, n)],
             "ring": [(i, (i + 1) % n) for i in range(n)], "full": list(itertools.combinations(range(n), 2))}.get(kind)
    if kind == "mesh":
        pairs = [(i, (i + 1) % n) for i in range(n)] + [tuple(r.sample(range(n), 2)) for _ in range(n)]
    if kind == "towns":
        h = n // 2
        pairs = [(lo + i, lo + (i + d) % size) for lo, size in ((0, h), (h, n - h)) for i in range(size) for d in (1, 2)] + [(0, h), (1, h + 1)]
    return sorted({(min(p), max(p)) for p in pairs if p[0] != p[1]})


class Node:
    def __init__(self, i: int, name: str, storm: Storm) -> None:
        self.name, self.port, self.api, self.page, self.storm = name, 12000 + i, 12100 + i, 11000 + i, storm
        self.image, self.disk = storm.tmp / f"{self.name}.img", storm.tmp / self.name
        self.dir, self.process, self.friends, self.held = self.disk / "node", None, [], threading.Lock()
        self.disk.mkdir()
        self.env = {}
        if "eio" in storm.o.faults:  # a thin disk: once what is behind it is full, writes to new blocks fail
            self.image = storm.tmp / f"z-{self.name}" / "disk.img"
            self.image.parent.mkdir()
            sh("mount", "-t", "tmpfs", "-o", "size=1g", "none", self.image.parent)
        sh("truncate", "-s", f"{storm.o.disk_mib}M", self.image)
        sh("mkfs.ext4", "-q", "-b", 4096, "-I", 256, "-m", 0, "-J", "size=4", "-E", "lazy_itable_init=0,lazy_journal_init=0", self.image)
        sh("fallocate", "-l", f"{storm.o.disk_mib}M", self.image)
        self.mount()
        sh("fstrim", self.disk)
        request = self.cli("init", self.name, "--listen", f"127.0.0.1:{self.port}", "--api", f"127.0.0.1:{self.api}")
        self.cli("join", sh(storm.program, "network", "enroll", request, "--dir", storm.tmp / ("cape" if name.startswith("cape-") else "authority")))
        self.token = (self.dir / "api.token").read_text().strip()
        self.call = Api(self, lambda *a, **k: None)

    def cli(self, *args: object) -> str:
        return sh(self.storm.program, *args, "--dir", self.dir)

    def mount(self) -> None:
        sh("mount", "-o", "loop,discard", self.image, self.disk)

    def unmount(self) -> None:
        for _ in range(100):
            if not subprocess.run(["umount", self.disk], capture_output=True).returncode:
                return
            time.sleep(0.05)
        raise RuntimeError("cannot unmount " + self.name)

    def start(self) -> None:
        with open(self.storm.o.out / f"{self.name}.log", "a") as log:
            log.write(f"--- start at {now():.2f}\n")
            log.flush()
            self.storm.record("start", n=self.name, s=now())
            self.process = subprocess.Popen([self.storm.program, "run", "--dir", self.dir], stdout=log, stderr=log, env=os.environ | self.env)

    def stop(self, how: signal.Signals = signal.SIGKILL) -> None:
        process, self.process, s = self.process, None, now()
        if process and process.poll() is not None:
            self.storm.record("crash", n=self.name, s=s, code=process.returncode)
        elif process:
            process.send_signal(how)
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
            self.storm.record("stopped", n=self.name, s=now())
            if how == signal.SIGTERM:
                self.storm.record("exit", n=self.name, s=s, e=now(), code=process.returncode)

    def lose_power(self) -> None:
        """Stops the process, and then the file system with no flush of data or journal."""
        self.process.send_signal(signal.SIGSTOP)
        for _ in range(200):
            if self.process.poll() is not None or all(t.joinpath("stat").read_text().rsplit(") ")[1][0] in "TZ" for t in Path(f"/proc/{self.process.pid}/task").iterdir()):
                break
            time.sleep(0.001)
        fd = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
        os.close(fd)
        self.stop()
        self.unmount()
        self.mount()

    def status(self) -> dict:
        return self.call("/v1/status", timeout=2)[1]

    def mail(self) -> dict:
        return self.status().get("mail", {})


class Storm:
    def __init__(self, o: argparse.Namespace) -> None:
        self.o, self.program, self.r = o, str(o.bin.resolve() / "voltmesh"), random.Random(o.seed)
        self.tmp, self.record, self.nodes, self.children = Path(tempfile.mkdtemp(prefix="storm-")), Record(o.out / "faults.jsonl"), [], []
        # phase[0]: 0 load, 1 the last calm, 2 last questions. phase[1]: senders rest. phase[2]: faults end.
        self.phase, self.flags, self.losing, self.cuts, self.lock = mmap.mmap(-1, 3), mmap.mmap(-1, 4096), threading.Lock(), defaultdict(list), threading.Lock()
        self.later, self.gone, self.homes = [], set(), {}

    def authority(self, *args: object) -> str:
        return sh(self.program, "network", *args, "--dir", self.tmp / "authority")

    def named(self, name: str) -> Node:
        return next(n for n in self.nodes if n.name == name)

    def living(self) -> list[Node]:
        return [n for n in self.nodes if n.name not in self.gone]

    def enrol(self) -> None:
        self.nodes += [Node(i, f"n{i}", self) for i in range(self.o.nodes)]

    def links(self, pairs: list[tuple[int, int]]) -> list[tuple[int, int]]:
        return pairs

    def planned(self) -> list[str]:
        """The faults that begin with the first round, and so surely come."""
        return []

    def addresses(self, a: Node, b: Node, port: int, delay: float, kbit: float) -> list[str]:
        return [f"127.0.0.1:{port}"]

    def configure(self) -> dict:
        return {}

    def clients(self) -> list[int]:
        return [fork(lambda: Client(n, [x.name for x in self.nodes], self.busy, self.o, self.phase).run()) for n in self.nodes]

    def outboxes(self, n: Node) -> list[str]:
        return ["/v1/outbox?"]

    def forwarded(self, n: Node) -> bool:
        return True

    def set_up(self) -> None:
        o, r = self.o, self.r
        if o.ram:
            sh("mount", "-t", "tmpfs", "none", self.tmp)
        self.authority("create", "storm")
        self.enrol()
        self.way, self.card, ways, ports = {}, {}, [], itertools.count(12200)
        for i, j in self.links(shape(o.shape, o.nodes, r)):
            ends, socks = (self.nodes[i], self.nodes[j]), [socket.socket(type=socket.SOCK_DGRAM) for _ in "ab"]
            delay, kbit = r.choice(o.delays) / 1000, r.choice(o.kbits)
            for side, (a, b) in enumerate((ends, ends[::-1])):
                socks[side].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
                socks[side].bind(("127.0.0.1", port := next(ports)))
                socks[side].setblocking(False)
                self.card[a, b] = (b.cli("friend", "card", *(f"--address={x}" for x in self.addresses(a, b, port, delay, kbit))), *(["--kbit-s", kbit] if kbit < 50000 else []))
                a.cli("friend", "add", *self.card[a, b])
                a.friends.append(b)
                self.way[a, b] = len(ways)
                ways.append({"i": len(ways), "in": socks[side], "out": socks[1 - side], "to": ("127.0.0.1", b.port), "delay": delay, "kbit": kbit, "free": 0})
        self.children += [fork(carry, ways[k::2], self.flags, o.seed) for k in (0, 1)]
        small = [n for n in self.nodes if o.small_copies and r.random() < o.small_share]
        for n in small:
            settings = n.dir / "voltmesh.toml"
            settings.write_text(settings.read_text().replace("version = 1\n", f"version = 1\ncopies_mib = {o.small_copies}\n", 1))
        self.busy = [n.name for n in r.sample(self.nodes[:o.nodes], 2)]
        self.record("setup", options={k: str(v) for k, v in vars(o).items()}, friends={n.name: [f.name for f in n.friends] for n in self.nodes},
                    busy=self.busy, small=[n.name for n in small], **self.configure(), s=now(), date=time.time(), version=sh(self.program, "--version"))
        for n in self.nodes:
            subprocess.run(["sync", "-f", n.dir], capture_output=True)
            n.start()
        if not self.until(60, lambda: all((s := n.status()) and s["settled"] and s["mail"]["caught_up"] and all(f["up"] for f in s["friends"]) for n in self.nodes)):
            raise RuntimeError("the nodes did not settle")

    def until(self, seconds: float, test: Callable[[], object]) -> bool:
        end = now() + seconds
        while not test():
            if now() > end:
                return False
            time.sleep(0.03)
        return True

    def rest(self, seconds: float) -> None:
        self.until(seconds, lambda: self.phase[2]) if seconds > 0.3 else time.sleep(seconds)

    @contextlib.contextmanager
    def losing_packets(self, kind: str, ways: list[tuple[Node, Node]], percent: int = 100) -> Iterator[None]:
        def turn(on: bool) -> None:
            with self.lock:
                for w in ways:
                    self.cuts[w].append(percent) if on else self.cuts[w].remove(percent)
                    self.flags[self.way[w]] = max(self.cuts[w], default=0)
        s = turn(True) or now()
        yield
        turn(False)
        ways and self.record("fault", kind=kind, ways=[[a.name, b.name] for a, b in ways if kind != "noudp"], s=s, e=now())

    def fault(self, kind: str, r: random.Random) -> None:
        n = self.named(r.choice(self.busy)) if r.random() < 0.4 else r.choice(self.nodes)
        n = r.choice(n.friends) if r.random() < 0.25 else n
        f, s, more = r.choice(n.friends), now(), {}
        side = set(r.sample(self.nodes, len(self.nodes) // 2))
        ways = {"cut": [(n, f), (f, n)], "lossy": [(n, f), (f, n)], "oneway": r.choice([[(n, f)], [(n, x) for x in n.friends], [(x, n) for x in n.friends]]),
                "isolate": [w for w in self.way if n in w], "split": [w for w in self.way if (w[0] in side) != (w[1] in side)]}.get(kind)
        if ways:
            with self.losing_packets(kind, ways, 30 if kind == "lossy" else 100):
                return self.rest(r.choice([0.3, 1, 3, 8, 25]) * self.o.stretch)
        if kind in LOSSES and not self.o.overlap and not self.losing.acquire(blocking=False):
            return
        f = r.choice([x for x in self.nodes if x is not n and x not in n.friends] or [f]) if kind == "ends" else f
        group = r.choice([self.nodes, [n, *n.friends]]) if kind == "blackout" else [n, f] if kind in ("giveup", "pair", "ends") else [n]
        group = [x for x in group if x.held.acquire(blocking=False)]
        try:
            if not group or kind in ("giveup", "pair", "ends") and len(group) < 2:
                return
            away = lambda: self.rest(r.choice([0, 0, 0.2, 1, 4, 12]) * self.o.stretch)
            if kind in ("kill", "term"):
                n.stop(signal.SIGKILL if kind == "kill" else signal.SIGTERM)
                away()
                n.start()
                while r.random() < 0.3:  # again, during the start
                    time.sleep(r.choice([0.02, 0.1, 0.5, 2]))
                    n.stop()
                    n.start()
            elif kind == "pause":
                n.process.send_signal(signal.SIGSTOP)
                self.rest(r.choice([0.3, 1, 3, 8, 24]) * self.o.stretch)
                n.process.send_signal(signal.SIGCONT)
            elif kind in ("power", "blackout"):
                for thread in [spawn(x.lose_power) for x in group]:
                    thread.join()
                away()
                for x in r.sample(group, len(group)):
                    x.start()
                    time.sleep(r.choice([0, 0, 0.3]))
            elif kind == "full":
                self.fill(n, r, more)
            elif kind == "readonly" and r.random() < 0.4:  # a start on a read-only disk
                n.stop()
                sh("mount", "-o", "remount,ro", n.disk)
                n.start()
                more["restarted"] = now()
                self.rest(r.choice([0.3, 2, 8]) * self.o.stretch)
                sh("mount", "-o", "remount,rw", n.disk)
            elif kind == "readonly":  # every write of a running node fails
                files = lambda: [p for p in (n.dir / "data").rglob("*")] + [n.dir / "data"]
                self.until(5, lambda: n.mail().get("caught_up"))
                subprocess.run(["chattr", "+i", *files()], capture_output=True)
                self.rest(r.choice([0.3, 2, 8]) * self.o.stretch)
                r.random() < 0.3 and n.stop()
                subprocess.run(["chattr", "-i", *files()], capture_output=True)
                subprocess.run(["sync", "-f", n.disk], capture_output=True)
                if not n.process:
                    more["restarted"] = n.start() or now()
            elif kind == "freeze":  # every write hangs
                sh("fsfreeze", "-f", n.disk)
                self.rest(r.choice([0.3, 2, 8]) * self.o.stretch)
                sh("fsfreeze", "-u", n.disk)
            elif kind == "eio":
                sh("fstrim", n.disk)
                subprocess.run(["mount", "-o", f"remount,size={n.image.stat().st_blocks * 512 + r.choice([8192, 100_000])}", n.image.parent], capture_output=True)
                self.rest(r.choice([0.3, 2, 8]) * self.o.stretch)
                sh("mount", "-o", "remount,size=1g", n.image.parent)
                if r.random() < 0.3:
                    n.stop()
                    n.start()
                self.rest(r.choice([0, 1.5, 4]))
                more["restarted"] = now()
                more["dead"] = bool(subprocess.run(["dd", "if=/dev/zero", f"of={n.disk}/probe", "count=1", "conv=fsync"], capture_output=True).returncode)
                if more["dead"] or r.random() < 0.6:
                    more["power"] = True
                    n.lose_power()
                    n.start()
            elif kind == "refriend":
                more["friend"] = f.name
                n.cli("friend", "remove", f.name)
                self.rest(r.choice([0.1, 2, 8]) * self.o.stretch)
                n.cli("friend", "add", *self.card[n, f])
            elif kind in ("pair", "ends"):
                for x in group:
                    x.process.send_signal(signal.SIGSTOP)
                for x in group:
                    x.stop()
                    shutil.rmtree(x.dir / "data")
                    subprocess.run(["sync", "-f", x.dir], capture_output=True)
                for x in group:
                    away()
                    x.start()
            elif kind == "fork":
                s = self.fork(n, r, more)
            else:
                s = self.lose_disk(kind, n, f, r, more, away)
            for x in group:
                self.record("fault", kind=kind, n=x.name, s=s, e=now(), **more) if kind != "giveup" or x is n else self.record("fault", kind="kill", n=x.name, s=s, e=now())
        finally:
            for x in group:
                x.held.release()
            if kind in LOSSES and not self.o.overlap:
                self.make_good(group)
                self.losing.release()

    def make_good(self, group: list[Node]) -> None:
        """The next loss waits until this one is made good."""
        covered = lambda x: x.name in self.gone or self.until(3, lambda: x.mail().get("covered") or self.o.small_copies)
        if group:
            self.until(600, lambda: self.phase[2] or all(g.mail().get("caught_up") and all(map(covered, g.friends)) for g in group))
            self.rest(1)

    def fill(self, n: Node, r: random.Random, more: dict) -> None:
        filler, leave, end = n.disk / "filler", r.choice([0, 0, 200_000, 2_000_000]), now() + r.choice([3, 10, 20]) * self.o.stretch
        with open(filler, "wb", buffering=0) as file:
            size, restart = 0, r.random() < 0.3
            while now() < end and not self.phase[2]:
                step = 1 << 26
                while step >= 4096:
                    try:
                        os.posix_fallocate(file.fileno(), size, step)
                        size += step
                    except OSError:
                        step //= 2
                if leave:
                    file.truncate(max(0, size - leave))
                    self.rest(end - now())
                if restart:
                    restart, more["restarted"] = n.stop() or n.start(), now()
                time.sleep(0.5)
        filler.unlink()
        subprocess.run(["sync", "-f", n.disk], capture_output=True)

    def fork(self, n: Node, r: random.Random, more: dict) -> float:
        old, away = self.tmp / f"{n.name}.old", r.sample(n.friends, r.randrange(len(n.friends)))
        both = lambda friends: [w for f in friends for w in ((n, f), (f, n))]
        with self.losing_packets("cut", both(away)):
            time.sleep(r.choice([0, 1, 3]))
            more["taken"] = now()
            self.take_image(n, old)
            time.sleep(r.choice([1, 3, 6]))
            s = now()
            n.stop()
        with self.losing_packets("cut", both(set(n.friends) - set(away))):
            n.unmount()
            shutil.move(old, n.image)
            n.mount()
            n.start()
            time.sleep(r.choice([3, 6]) if away else 13)
            if r.random() < 0.3:
                n.stop()
                n.start()
                time.sleep(4)
        return s

    def take_image(self, n: Node, old: Path) -> None:
        n.process.send_signal(signal.SIGSTOP)
        sh("fsfreeze", "-f", n.disk)
        sh("cp", "--sparse=always", n.image, old)
        sh("fsfreeze", "-u", n.disk)
        n.process.send_signal(signal.SIGCONT)

    def lose_disk(self, kind: str, n: Node, f: Node, r: random.Random, more: dict, away: Callable[[], None]) -> float:
        data, old = n.dir if kind == "unpack" else n.dir / "data", self.tmp / f"{n.name}.old"
        if kind in ("copyback", "unpack", "image"):
            more["taken"] = now()
            if kind == "image":
                self.take_image(n, old)
            else:
                n.process.send_signal(signal.SIGSTOP)
                time.sleep(0.05)
                subprocess.run(["cp", "-a", data, old])
                n.process.send_signal(signal.SIGCONT)
            self.rest(r.choice([0.5, 3, 10]))
        if not self.o.overlap:
            self.until(20, lambda: n.mail().get("covered") or self.o.small_copies)
        status = n.status()
        more |= {"covered": status.get("mail", {}).get("covered"), "links": sum(x["up"] for x in status.get("friends", []))}
        s = now()
        n.stop()
        if kind == "image":
            n.unmount()
            shutil.move(old, n.image)
            n.mount()
        elif kind == "damage":
            files = [p for p in (data / "store-2.db").iterdir() if p.name != "reserve" and p.stat().st_size]
            own = [p for p in files if p.name.startswith("_own")]
            for p in r.sample(own or files, 1) + r.sample(files, r.choice([0, 1])):
                how = r.choice(["flip", "cut", "remove"])
                more.setdefault("harm", []).append(f"{how} {p.name}")
                if p.exists() and how == "remove":
                    p.unlink()
                elif p.exists() and p.stat().st_size:
                    with open(p, "r+b") as file:
                        file.seek(r.randrange(p.stat().st_size))
                        file.write(b"\x5a\xa5") if how == "flip" else file.truncate()
        else:
            shutil.rmtree(data)
            if kind in ("copyback", "unpack"):
                sh("cp", "-aT", old, data)
                shutil.rmtree(old)
        subprocess.run(["sync", "-f", n.dir], capture_output=True)
        if kind == "giveup":
            f.stop()
        away()
        n.start()
        if kind == "giveup":
            more |= {"friend": f.name, "gave": self.until(15, lambda: time.sleep(1) or n.call(f"/v1/friends/{f.name}/give-up", b"")[0] == 200)}
            self.until(15, lambda: n.mail().get("caught_up"))
            away()
            f.start()
        return s

    def guarded(self, kind: str, r: random.Random) -> None:
        try:
            self.fault(kind, r)
        except Exception:
            self.record("harness", s=now(), text=traceback.format_exc()[-500:])

    def round(self, first: bool, last: bool) -> None:
        """Load and faults, and then a calm with neither. With several rounds the load may end first, so that no new mail hides what is stuck."""
        o, r, threads = self.o, self.r, []
        self.phase[1] = self.phase[2] = 0
        end = now() + o.seconds
        planned = [spawn(self.guarded, kind, random.Random(r.random())) for kind in self.planned() if first]
        hush = end - (r.choice([0, 0.3, 0.6]) * o.seconds if o.rounds > 1 else 0)
        while now() < end:
            time.sleep(min(r.expovariate(1 / o.gap), 5))
            self.phase[1] = now() > hush
            if o.faults and sum(t.is_alive() for t in threads) < o.at_once:
                threads.append(spawn(self.guarded, r.choice(o.faults), random.Random(r.random())))
        self.phase[:] = bytes([last, 1, 1])
        for thread in threads + planned:
            thread.join()
        for n in self.living():
            if not n.process or n.process.poll() is not None:
                n.stop()
                n.start()
        calm = now()

        def quiet() -> bool:
            time.sleep(0.5)
            for n, outbox in ((n, outbox) for n in self.living() for outbox in self.outboxes(n)):
                status, answer, *_ = n.call(outbox)
                while status == 200 and answer["messages"] and all({x["to"], x.get("served_by")} & {"nobody", *self.gone} for x in answer["messages"]):
                    status, answer, *_ = n.call(outbox + "after=" + quote(answer["cursor"]))
                if status != 200 or answer["messages"] or any(a["unsent"] + a["pending"] > len(self.gone) for a in n.call("/v1/alerts")[1].get("alerts", [])):
                    return False
            return now() > calm + 5 * last and not any(t.is_alive() for t in self.later) and all(map(self.forwarded, self.living()))
        self.record("calm", ok=self.until(o.settle, quiet), s=calm, e=now())

    def run(self) -> None:
        o = self.o
        self.set_up()
        self.homes = dict(zip(self.nodes, self.clients()))
        for left in reversed(range(o.rounds)):
            self.round(first=left == o.rounds - 1, last=not left)
        time.sleep(2.5)
        self.phase[0] = 2
        for n in self.living():
            self.record("status", n=n.name, s=now(), status=n.status())
        for n in list(self.homes):
            os.waitpid(self.homes[n], 0)
            del self.homes[n]
        for n in self.living() if o.features else ():
            peak = next(int(line.split()[1]) for line in open(f"/proc/{n.process.pid}/status") if line.startswith("VmHWM")) if n.process.poll() is None else 0
            self.record("end", n=n.name, s=now(), unread=n.mail().get("unread"), readers=n.status().get("readers"), people=n.call("/v1/people")[1].get("people", []), peak_kib=peak)

    def close(self) -> None:
        for pid in [*self.children, *self.homes.values()]:
            os.kill(pid, signal.SIGKILL)
        for n in self.nodes:
            n.stop()
            if self.o.keep:
                subprocess.run(["cp", "-a", n.dir, self.o.out / n.name])
        for disk in sorted(p for p in self.tmp.iterdir() if not p.name.startswith(("token-", "dir-"))):
            subprocess.run(["umount", "-l", disk], capture_output=True)
        subprocess.run(["umount", "-l", self.tmp], capture_output=True)
        shutil.rmtree(self.tmp, ignore_errors=True)


class Town(Storm):
    """A storm in which nodes differ in their settings, and have people, readers, forwards and bulletins."""

    def enrol(self) -> None:
        """A volunteer enrols a third of the homes, and a stray one after the office has imported her list."""
        if "volunteers" in self.o.without:
            self.notices = []
            return super().enrol()
        self.notices = [self.authority("delegate", "cape", "--names", "cape-*", "--out", self.tmp / "cape")]
        self.nodes += [Node(i, f"cape-{i}" if i % 3 == 2 else f"n{i}", self) for i in range(self.o.nodes)]
        (self.tmp / "cape.list").write_text(sh(self.program, "network", "list", "--dir", self.tmp / "cape"))
        self.authority("list", "--import", self.tmp / "cape.list")
        if "withdraw" in self.o.faults:
            self.nodes.append(Node(self.o.nodes, STRAY, self))
            self.nodes[-1].held.acquire()

    def planned(self) -> list[str]:
        return [kind for kind in ("withdraw", "drown") if kind in self.o.faults]

    def links(self, pairs: list[tuple[int, int]]) -> list[tuple[int, int]]:
        pairs += [(i, self.o.nodes) for i in self.r.sample(range(self.o.nodes), 2) if self.nodes[-1].name == STRAY]
        self.kinds = {p: self.r.choices(["udp", "ws", "both"], [1 - self.o.ws, self.o.ws * 0.6, self.o.ws * 0.4])[0] for p in pairs}
        self.streams, self.both, self.done = [], [], set()
        return pairs

    def addresses(self, a: Node, b: Node, port: int, delay: float, kbit: float) -> list[str]:
        kind = self.kinds[tuple(sorted((self.nodes.index(a), self.nodes.index(b))))]
        self.streams += [{"ends": (a, b), "port": port, "to": b.port, "delay": delay, "kbit": kbit}] * (kind != "udp")
        self.both += [(a, b)] * (kind == "both")
        return [f"127.0.0.1:{port}"] * (kind != "ws") + [f"ws://127.0.0.1:{port}"] * (kind != "udp")

    def configure(self) -> dict:
        o, r, names, self.plan = self.o, self.r, [n.name for n in self.nodes], {}
        on = lambda feature, share: feature not in o.without and r.random() < share
        criers, depots, others = r.sample(names[:o.nodes], 3), r.sample(names[:o.nodes], 2), [n for n in names[:o.nodes] if n != self.busy[0]]
        self.members = [self.busy[0], *r.sample(others, r.randint(1, 2))] * on("roles", 1)
        for link in self.streams:
            link |= {"there": self.way[link["ends"]], "back": self.way[link["ends"][::-1]]}
        self.children += [fork(carry_streams, self.streams, self.flags, o.seed), fork(webhook, self)]
        for n in self.nodes:
            more = 2 if n.name in self.busy else min(1, 16 / o.nodes)
            own = self.plan[n.name] = {
                "couriers": on("couriers", 0.4), "named_couriers": [d for d in depots if d != n.name and on("couriers", 0.3)], "ask_first": not on("unasked", 0.35),
                "carry_for": "nobody" if "couriers" in o.without else "everyone" if n.name in depots else r.choices(["friends", "nobody"], [9, 1])[0],
                "memory": r.choice(["16MiB", "26MiB", "64MiB"]) if on("memory", 0.5) else "", "crier": n.name in criers and on("bulletins", 1),
                "guests": on("guests", 0.25 * more), "visitors": on("visitors", 0.3 * more), "pals": r.sample(names, 2), "desks": {},
                "office": n.name == criers[0] and on("health", 1), "retired": on("forwards", 0.5 * more)}
            for who in [""] + ["ana", "bo", "cy"][:r.randint(1, 3) * on("people", 0.4 * more)]:
                hook = on("forwards", 0.3 * more)
                own["desks"][who] = {"hook": hook, "talks": on("conversations", 0.3 * more), "readers": [""] + ["archive", "audit"][:r.randint(1, 2 - hook) * on("readers", 0.3 * more)]}
            top = "".join(f"{k} = {json.dumps(own[k])}\n" for k in ("couriers", "named_couriers", "ask_first", "carry_for")) + f'listen_ws = "127.0.0.1:{n.port}"\n'
            settings, n.env = n.dir / "voltmesh.toml", {"GOMEMLIMIT": own["memory"]} if own["memory"] else {}
            settings.write_text(settings.read_text().replace("version = 1\n", "version = 1\n" + top, 1))
            (self.tmp / f"dir-{n.name}").symlink_to(n.dir)
        return {"plan": self.plan, "members": self.members, "links": {f"{names[i]} {names[j]}": kind for (i, j), kind in self.kinds.items()}}

    def give_tokens(self, n: Node, verb: str) -> None:
        for who in filter(None, self.plan[n.name]["desks"]):
            (self.tmp / f"new-{n.name}").write_text(n.cli("person", verb, who).split()[0])
            os.replace(self.tmp / f"new-{n.name}", self.tmp / f"token-{n.name}-{who}")

    def furnish(self, n: Node) -> None:
        """Every reader exists before the first message, so each must get them all."""
        def must(answer: tuple) -> dict:
            if answer[0] != 200:
                raise RuntimeError(f"{n.name}: {answer}")
            return answer[1]
        self.give_tokens(n, "add")
        for who, desk in self.plan[n.name]["desks"].items():
            person = f"person={who}&" * bool(who)
            for reader in desk["readers"][1:] + [f"hook{who}"] * desk["hook"]:
                must(n.call(f"/v1/inbox?{person}reader={reader}"))
            if not who and self.plan[n.name]["visitors"]:
                must(n.call("/v1/inbox?reader=visitor-0"))
            must(n.call(f"/v1/inbox/ack?{person}", json.dumps({"cursor": must(n.call(f"/v1/inbox?{person}"))["cursor"]}).encode()))
            if desk["talks"]:
                must(n.call(f"/v1/conversations?{person}", b"", method="PUT"))
            if desk["hook"]:
                with open(n.dir / "voltmesh.toml", "a") as file:
                    file.write(f'\n[[forward]]\nname = "hook{who}"\nwebhook = "http://127.0.0.1:11999/{n.name}/{who}"\ntoken = "secret"\n' + f'person = "{who}"\n' * bool(who))
        settings = n.dir / "voltmesh.toml"
        lasting = settings.read_text()
        settings.write_text(lasting + f'\n[[forward]]\nname = "retired"\nwebhook = "http://127.0.0.1:11999/{n.name}/retired"\ntoken = "secret"\n' * self.plan[n.name]["retired"])
        must(n.call("/v1/reload", b""))
        if {"restore", "flood", "drown"} & set(self.o.faults):
            (self.tmp / f"{n.name}.backup").write_text(must(n.call("/v1/backup", json.dumps({"passphrase": PASSPHRASE}).encode()))["text"])
        if self.plan[n.name]["retired"]:  # this forward is only in the backup
            settings.write_text(lasting)
            must(n.call("/v1/reload", b""))
            n.call("/v1/readers/retired", method="DELETE")
        sh("sync", "-f", n.dir)

    def clients(self) -> list[int]:
        os.environ["VOLTMESH_PASSPHRASE"] = PASSPHRASE
        for name, own in self.plan.items():
            if rights := ["--bulletins"] * own["crier"] + ["--health"] * own["office"]:
                self.notices.append(self.authority("allow", name, *rights))
        self.notices += [self.authority("role", ROLE, *self.members)] if self.members else []
        for notice in self.notices:
            self.r.choice(self.nodes).cli("announce", notice)
        time.sleep(1)
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            list(pool.map(self.furnish, self.nodes))
        return [fork(house, n, self) for n in self.nodes]

    def outboxes(self, n: Node) -> list[str]:
        return ["/v1/outbox?" + f"person={who}&" * bool(who) for who in self.plan[n.name]["desks"]]

    def forwarded(self, n: Node) -> bool:
        return not any(n.call(f"/v1/inbox?limit=1&reader=hook{who}" + f"&person={who}" * bool(who))[1].get("messages") for who, d in self.plan[n.name]["desks"].items() if d["hook"])

    def fault(self, kind: str, r: random.Random) -> None:
        if kind == "noudp":  # only UDP is blocked, on links that also have a WebSocket
            with self.losing_packets(kind, self.both, 99):
                return self.rest(r.choice([3, 10, 40]) * self.o.stretch)
        if kind in ("withdraw", "drown"):
            if kind in self.done:
                return
            self.done.add(kind)
        if kind == "withdraw":
            return self.withdraw(r)
        if kind in ("flood", "drown"):
            return self.flood(kind, r)
        if kind not in ("shifts", "clock"):
            return super().fault(kind, r)
        a = r.choice([n for n in self.nodes if self.plan[n.name]["couriers"] or kind == "clock"] or self.nodes)
        b = self.named(r.choice(self.plan[a.name]["pals"]))
        group = [x for x in ([a, b] if kind == "shifts" else [a]) if x.held.acquire(blocking=False)]
        try:
            if kind == "clock" and group:  # the time of day is set while the node runs, and set right again
                s, step = now(), r.choice([-1, 1]) * r.choice([1, 5, 3600, 40 * 86400])
                time.sleep(0.5)
                for offset in (step, 0):
                    set_time_of_day(a.process.pid, offset)
                    self.rest(r.choice([2, 8, 20]) if offset else 3)
                self.record("fault", kind=kind, n=a.name, step=step, s=s, e=now())
            elif len(group) == 2:  # two correspondents are never on together
                since = now()
                for x, seconds in ((b, r.choice([15, 25, 40])), (a, r.choice([10, 36, 36])), (b, r.choice([0, 10, 36]))):
                    s = now()
                    x.lose_power() if r.random() < 0.5 else x.stop(signal.SIGTERM)
                    for other in group:
                        if other is not x and not other.process:
                            other.start()
                            self.record("fault", kind=kind, n=other.name, s=since, e=now())
                    since = s
                    self.rest(seconds)
                b.start()
                self.record("fault", kind=kind, n=b.name, s=since, e=now())
        finally:
            for x in group:
                x.held.release()

    def lose_disk(self, kind: str, n: Node, f: Node, r: random.Random, more: dict, away: Callable[[], None]) -> float:
        if kind != "restore":
            return super().lose_disk(kind, n, f, r, more, away)
        self.until(20, lambda: self.o.overlap or n.mail().get("covered") or self.o.small_copies)
        status = n.status()
        more |= {"covered": status.get("mail", {}).get("covered"), "links": sum(x["up"] for x in status.get("friends", []))}
        s = now()
        n.stop()
        away()
        self.restore(n, r, s)
        return s

    def restore(self, n: Node, r: random.Random, s: float) -> None:
        """Restores the page's backup, by command or as the setup page does. The owner renews people's links, when half open or only when whole."""
        backup, eager = self.tmp / f"{n.name}.backup", r.random() < 0.6
        shutil.rmtree(n.dir)
        if r.random() < 0.4:
            n.cli("restore", backup)
            n.start()
        else:
            code = n.cli("setup", "--address", f"127.0.0.1:{n.page}", "--listen", f"127.0.0.1:{n.port}", "--api", f"127.0.0.1:{n.api}").split("=")[1]
            n.start()
            self.until(20, lambda: socket.socket().connect_ex(("127.0.0.1", n.page)) == 0)
            body = json.dumps({"text": backup.read_text(), "passphrase": PASSPHRASE, "token": f"chosen-by-the-browser-{r.random()}"}).encode()
            request = urllib.request.Request(f"https://127.0.0.1:{n.page}/v1/setup/restore", body, {"Authorization": "Bearer " + code})
            own = ssl._create_unverified_context()  # the node makes its own certificate
            urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=own)).open(request).close()
            self.until(20, n.status)

        def renew() -> bool:
            time.sleep(0.5)
            mail = n.mail()
            with contextlib.suppress(RuntimeError):
                return n.name in self.gone or (mail.get("caught_up") or eager and mail.get("closed", {}).get("half_open")) and not self.give_tokens(n, "renew")
        self.later.append(spawn(lambda: self.record("renewed", n=n.name, ok=self.until(400, renew), s=s, e=now())))

    def withdraw(self, r: random.Random) -> None:
        self.rest(r.uniform(0.1, 0.5) * self.o.seconds)
        s, notice = now(), self.authority("undelegate", "cape")
        self.gone.add(STRAY)
        self.record("fault", kind="withdraw", n=STRAY, s=s, e=FOREVER)
        self.announce(notice, r)
        spawn(lambda: self.rest(30) or self.bury([self.named(STRAY)]))

    def announce(self, notice: str, r: random.Random) -> None:
        """Carries a notice to three nodes, so that one lost disk does not take it."""
        def tell(n: Node) -> bool:
            with contextlib.suppress(RuntimeError):
                n.cli("announce", notice)
                return True
            return time.sleep(0.5)
        for n in r.sample(self.living(), 3):
            self.until(60, lambda: n.name in self.gone or tell(n))

    def lowland(self, clinic: Node, r: random.Random) -> list[Node]:
        """Half of its friends, or fewer if the town would fall apart without them."""
        town, friends = {n for n in self.living() if n.name != STRAY}, [f for f in clinic.friends if f.name not in (STRAY, *self.gone)]
        for size in range(len(friends) // 2, 0, -1):
            for _ in range(30):
                low, reached = r.sample(friends, size), {clinic}
                for _ in town:
                    reached |= {f for n in reached for f in n.friends if f in town and f not in low}
                if len(reached) + size == len(town):
                    return low
        return []

    def flood(self, kind: str, r: random.Random) -> None:
        """A clinic loses its disk, and half its friends go off with it. After a flood they return, and after a drowning never."""
        if not self.losing.acquire(blocking=kind == "drown"):
            return
        self.rest(r.uniform(0.1, 0.25) * self.o.seconds * (kind == "drown"))
        clinic = self.named(self.busy[0] if kind == "drown" else r.choice(self.busy))
        low, restored = self.lowland(clinic, r), kind == "drown" or r.random() < 0.3
        if clinic.name in self.gone or self.phase[2]:
            return self.losing.release()
        for n in [clinic, *low]:
            n.held.acquire()
        self.until(20, lambda: clinic.mail().get("covered"))
        status, s = clinic.status(), now()
        for n in [clinic, *low]:
            n.stop()
        time.sleep(r.choice([1, 4]))
        if kind == "drown":
            for n in low:
                self.gone.add(n.name)
                os.kill(pid := self.homes.pop(n), signal.SIGKILL)
                os.waitpid(pid, 0)
                self.record("fault", kind="gone", n=n.name, s=s, e=FOREVER)
        if restored:
            self.restore(clinic, r, s)
        else:
            shutil.rmtree(clinic.dir / "data")
            sh("sync", "-f", clinic.dir)
            clinic.start()
        self.record("fault", kind=kind, n=clinic.name, s=s, e=now(), restored=restored, low=[n.name for n in low], covered=status.get("mail", {}).get("covered"),
                    links=sum(x["up"] for x in status.get("friends", [])))
        clinic.held.release()
        self.rest(r.choice([20, 50, 70]) if kind == "flood" else 50)
        if kind == "drown":
            spawn(self.bury, low)
            for name in {n.name for n in low} & set(self.members):
                self.announce(self.authority("revoke", name), r)
        for n in low if kind == "flood" else ():
            n.start()
            self.record("fault", kind="kill", n=n.name, s=s, e=now())
            n.held.release()
        spawn(lambda: self.make_good([clinic]) or self.losing.release())

    def bury(self, dead: list[Node]) -> None:
        """Owners give up and remove the friends that are gone for good, also when a backup or an old folder brings one back."""
        while self.phase[0] < 2:
            for n in self.living():
                status = n.status()
                closed = status.get("mail", {}).get("closed", {})
                for name in {f["name"] for f in status.get("friends", []) + closed.get("waiting_for", [])} & {d.name for d in dead}:
                    s, behind = now(), closed.get("behind")
                    behind and n.call(f"/v1/friends/{name}/give-up", b"")
                    self.record("buried", n=n.name, friend=name, behind=behind, status=n.call(f"/v1/friends/{name}", method="DELETE")[0], s=s, e=now())
            time.sleep(1)


def set_time_of_day(pid: int, offset_s: int) -> None:
    """As in guards_rig.py: this one process reads a time of day that is so many seconds off. The machine's clock is untouched. x86-64 only."""
    start, end = (int(x, 16) for x in next(line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if "[vdso]" in line).split()[0].split("-"))
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        image = os.pread(memory.fileno(), end - start, start)
        at, size, count = struct.unpack_from("<Q", image, 0x28)[0], *struct.unpack_from("<HH", image, 0x3A)
        sections = [struct.unpack_from("<IIQQQQIIQQ", image, at + i * size) for i in range(count)]
        symbols = next(s for s in sections if s[1] == 11)
        entry = next(value for name, _, _, _, value, _ in struct.iter_unpack("<IBBHQQ", image[symbols[4]:symbols[4] + symbols[5]])
                     if image[sections[symbols[6]][4] + name:].startswith(b"__vdso_clock_gettime\0"))
        if (stub := len(image) - 32) < at + size * count:
            raise RuntimeError("no free room in the vDSO")
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(0.05)
            os.pwrite(memory.fileno(), b"\xb8\xe4\0\0\0\x0f\x05\x85\xff\x75\x0d\x48\xb9" + struct.pack("<q", offset_s) + b"\x48\x01\x0e\xc3", start + stub)
            os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", stub - entry - 5), start + entry)
        finally:
            os.kill(pid, signal.SIGCONT)
