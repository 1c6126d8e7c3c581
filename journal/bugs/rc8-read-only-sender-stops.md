# RC8: a node that could write nothing sent only a part of its waiting mail

- **Found by** the tester `t-core`, on real processes: `rc8_read_only_sender_sends_only_a_part.py`. 14 of 30 large letters arrived, and 48 of 70 names got theirs. (T4, K11)
- **Cause.** With no room, `taken` was ignored. So a letter that had arrived kept its part of the window, and no more than 512 KiB left for one name.
  `missing` was ignored too, so nothing was sent again to a destination that had restarted.
- **Fix.** `missing` needs no room. A letter that is taken is set aside in memory, like one whose entry has no copy. It is asked about again, and settles once the disk is mended.
- **Test.** `TestANodeThatCanWriteNothingSendsMoreThanAWindowOfMail` failed before. It restarts either end meanwhile.
- **Cost.** The outbox says that these letters wait for `room`.
- **Left.** Friends hold departures for about 40 names, and none can end before an outcome is written. One departure for all further names would make letters that never left `unknown` after a restart,
  which is worse than waiting. A denser form, such as a bit for each letter, was not built. `TestANodeThatCanWriteNothingSendsToManyNames` is expected to fail.
