"""Runs a real cluster under load and faults, records what every client sent and got, and checks the record.

    storm_rig.py BIN --seed 1 --nodes 10 --shape mesh --seconds 90 --faults kill,pause,cut,oneway,power --out DIR
    storm_rig.py BIN --check DIR       check a record again
    storm_rig.py BIN --doctor DIR      doctor a clean record in many ways; each must be caught

Needs root: it has a network and mounts of its own, and each node's folder is an ext4 image on a loop device.
Faults: kill term pause cut oneway lossy isolate split power blackout (no disk is lost by these); full readonly eio freeze refriend;
wipe copyback damage image fork giveup pair ends (pair wipes two friends at once, and ends two nodes that are not;
fork is an image that meets only friends that were away; one lost disk at a time, unless --overlap). --small-copies N gives a share of the nodes copies_mib = N.
--features puts these in the same town: couriers, people with their tokens (and a name that passes from guest to guest), named readers (and ones that
come and go), forwards to a webhook, conversations, bulletins, roll calls, type and reply_to, ask_first = false, WebSocket links and GOMEMLIMIT.
--without leaves some out. It adds the faults restore (from a backup), shifts (two correspondents are never on together), noudp, and clock
(one process's time of day is set, and set back). A role, a volunteer's homes, revoked tokens, muting, the export and health sweeps are on too.
In a flood a clinic loses its disk while half its friends are off, and unpack puts an old copy of a whole folder back. Two faults come exactly once:
drown (a clinic is restored from the page's backup, and half its friends never return) and withdraw (the volunteer, and a stray home with her).
--check and --doctor see by themselves that a record has features.
A record for --doctor: --features --seed 551019 --seconds 45 --rate 50 --alerts 0.02 --gap 2 --at-once 1 --faults shifts
The checker tags each breach with the lost disks and the like at its two ends. Those that meet a stated limit or a known issue are counted under its name.
Exits 0 if the record is clean, 1 if not, and 2 if the set-up failed. It prints its figure last.
"""
from __future__ import annotations

import argparse, os, sys, tempfile, traceback
from pathlib import Path

from storm_record_rig import sh
from storm_town_rig import Storm, Town
from storm_check_rig import load, report
from storm_doctor_rig import doctor


def main() -> None:
    numbers = lambda text: [float(x) if "." in x else int(x) for x in text.split(",")]
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    p.add_argument("bin", type=Path)
    for option, default, meaning in [
            ("seed", 1, ""), ("nodes", 8, ""), ("shape", "mesh", "mesh ring line star tree towns full"), ("seconds", 60, "of load in a round"), ("rounds", 1, "each ends in a calm"), ("settle", 45, "seconds of calm at most"),
            ("rate", 200.0, "offers a second, over all nodes"), ("large", 3.0, "weight of large bodies, in 100"), ("absent", 1.0, "weight of a name that does not exist"),
            ("cancels", 0.05, "share"), ("alerts", 0.004, "share"), ("plain", 0.4, "share of readers with no cursor"), ("gap", 1.5, "mean seconds between faults"),
            ("at-once", 4, "faults"), ("stretch", 1.0, "factor on the length of faults"), ("disk-mib", 160, ""), ("small-copies", 0, "copies_mib"), ("small-share", 0.6, ""),
            ("ws", 0.35, "with --features, the share of links that have a WebSocket"), ("show", 4, "examples of each breach")]:
        p.add_argument("--" + option, type=type(default), default=default, help=meaning)
    p.add_argument("--faults", type=lambda text: [k for k in text.split(",") if k], default="kill,term,pause,cut,oneway,lossy,isolate,split,power,blackout")
    p.add_argument("--ignore", type=lambda text: text.split(","), default=[], help="beginnings of breaches that are only counted, such as 'T7,A2 too'")
    p.add_argument("--without", type=lambda text: text.split(","), default=[], help="of couriers,unasked,memory,bulletins,guests,visitors,people,forwards,conversations,readers,roles,volunteers,health")
    p.add_argument("--delays", type=numbers, default="1,2,10,40", help="ms, drawn for each link")
    p.add_argument("--kbits", type=numbers, default="100000", help="drawn for each link")
    for option, meaning in [("features", "use the newer features too"), ("hoard", "one busy name acknowledges only in a calm"), ("overlap", "lost disks need not wait for each other"), ("ram", "images on a tmpfs"), ("keep", "copy the nodes' folders to --out")]:
        p.add_argument("--" + option, action="store_true", help=meaning)
    for option in ("out", "check", "doctor"):
        p.add_argument("--" + option, type=Path)
    o = p.parse_args()
    if o.check or o.doctor:
        sys.exit(report(load(o.check), o.show, o.ignore) if o.check else doctor(load(o.doctor)))
    if not os.environ.get("STORM_PRIVATE"):
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], {**os.environ, "STORM_PRIVATE": "1"})
    sh("ip", "link", "set", "lo", "up")
    o.faults = [] if os.environ.get("FAULT_CONTROL") else o.faults
    o.out = o.out or Path(tempfile.mkdtemp(prefix="record-"))
    o.out.mkdir(parents=True, exist_ok=True)
    if any(o.out.iterdir()):
        sys.exit(f"{o.out} is not empty")
    print(" ".join(sys.argv[2:]), "\nthe record is in", o.out, flush=True)
    storm = (Town if o.features else Storm)(o)
    try:
        storm.run()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        storm.close()
    sys.exit(report(load(o.out), o.show, o.ignore))


if __name__ == "__main__":
    main()
