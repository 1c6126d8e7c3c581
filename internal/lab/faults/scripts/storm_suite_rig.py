"""Plays storm_rig.py with every feature on, in ten kinds of weather, and sums the records up. It takes about 7 minutes on 8 cores.

    storm_suite_rig.py BIN --seed 1 --out DIR

Needs what storm_rig.py needs. Exits 0 if every record holds, but for the stated limits and known issues that it counts.
"""
from __future__ import annotations

import argparse, ast, re, subprocess, sys, tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

WEATHER = "kill,term,pause,cut,oneway,lossy,isolate,split,power"
CALM = "--gap 8 --at-once 2"  # the promises on time apply only to paths that stay up
CASES = {
    "drown": f"--nodes 10 {CALM} --faults {WEATHER},drown,withdraw",
    "drown-in-a-storm": f"--nodes 10 --shape towns --gap 2 --faults {WEATHER},blackout,drown",
    "drown-and-more": "--nodes 9 --gap 3 --at-once 3 --faults kill,pause,cut,power,drown,wipe,restore,unpack",
    "floods": f"--nodes 9 {CALM} --faults kill,pause,cut,flood,flood,flood",
    "floods-in-a-storm": f"--nodes 9 --gap 2 --faults {WEATHER},flood,flood,flood,withdraw",
    "storm": f"--nodes 9 --faults {WEATHER},blackout,shifts,withdraw",
    "wipes": "--nodes 8 --gap 2 --at-once 3 --faults kill,pause,cut,split,wipe,wipe,damage,copyback,unpack",
    "restores": "--nodes 8 --shape ring --gap 3 --at-once 2 --faults kill,cut,power,restore,restore,unpack,giveup",
    "bad-disks": "--nodes 8 --gap 3 --at-once 3 --faults kill,power,cut,full,readonly,freeze",
    "clocks": "--nodes 8 --shape tree --gap 4 --at-once 2 --faults kill,pause,cut,clock,noudp,shifts",
}


def play(o: argparse.Namespace, name: str) -> tuple[str, str]:
    seed, output = o.seed * 100 + list(CASES).index(name), o.out / f"{name}.txt"
    with output.open("w") as file:
        subprocess.run([sys.executable, "-B", Path(__file__).with_name("storm_rig.py"), o.bin, "--features", "--ram", "--seed", str(seed), "--seconds", "110", "--rate", "40",
                        "--out", o.out / name, *CASES[name].split()], stdout=file, stderr=file)
    return name, output.read_text()


def main() -> None:
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    p.add_argument("bin", type=Path)
    p.add_argument("--seed", type=int, default=1)
    p.add_argument("--jobs", type=int, default=5, help="cases at once")
    p.add_argument("--cases", type=lambda text: text.split(","), default=list(CASES), help=",".join(CASES))
    p.add_argument("--out", type=Path)
    o = p.parse_args()
    if unknown := set(o.cases) - set(CASES):
        p.error(f"no such case: {', '.join(unknown)}")
    o.out = o.out or Path(tempfile.mkdtemp(prefix="records-"))
    o.out.mkdir(parents=True, exist_ok=True)
    tested, met, sums, held = Counter(), Counter(), Counter(), 0
    with ThreadPoolExecutor(o.jobs) as pool:
        for name, text in pool.map(lambda name: play(o, name), o.cases):
            verdict = re.search(r"^(HOLDS|BROKEN): \d+ breaches in (\d+) accepted messages and (\d+) faults", text, re.M)
            print(f"{name}: {verdict[0] if verdict else 'NO VERDICT ' + text[-400:]}", *re.findall(r"^(?:\*|    \d+ \[).*", text, re.M), sep="\n  ", flush=True)
            if verdict:
                held += verdict[1] == "HOLDS"
                sums.update(messages=int(verdict[2]), faults=int(verdict[3]))
                tested.update(ast.literal_eval(re.search(r"^tested: (.*)", text, re.M)[1]))
                for limit, count in re.findall(r"^- (.*): (\d+)$", text, re.M):
                    met[limit] += int(count)
    print("tested:", dict(sorted(tested.items())), "\nlimits and known issues that were met:", *(f"\n  {count} {limit}" for limit, count in sorted(met.items())))
    print(f"{held} of {len(o.cases)} hold, with {sums['messages']} accepted messages and {sums['faults']} faults. The records are in {o.out}")
    sys.exit(held < len(o.cases))


if __name__ == "__main__":
    main()
