# A burst for a slow disk was accepted, and expired (F172)

- **Found by** a tester, on real processes: `burst_for_a_slow_disk_is_accepted_and_expires` offers 4 MB with a deadline of 90 s.
- **Cause.** The inbox took only 8 KiB ahead of its own slow disk. And the sender judged the path by its acknowledgements, which come at once. Only the verdicts wait for the disk.
- **Fix.** The inbox takes up to its usual backlog, if a link is known to carry that within a second. The sender has at most 512 KiB without a verdict, so it accepts 20 s of that for each time that a verdict takes.
  It goes by the quicker of two rounds, so one pause refuses nothing. Before a first verdict it holds what is past 2.5 MiB, for 2 s at most.

| Real processes, of 500 offers | Syncs of 1 s | Syncs of 2 s |
|---|---|---|
| The inbox's change alone | not run | 500 accepted, 116 expired |
| Both | 165 accepted, none expired | 82 accepted, none expired |

- **Cost.** A first burst of over 2.5 MiB waits for the first verdict. A hold from 512 KiB on made 1 MB on a failing link 20 s later in every seed, so it begins where it can change the answer.
- **Test.** `TestABurstForASlowDiskIsRefusedOrOnTime`, and the script.
