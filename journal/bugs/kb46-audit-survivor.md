# KB46: the audit took a letter for erased that had survived

- **Found by** the audit itself: letter 1200 in the `ring` of seed 529063 "expired before its deadline" and "never arrived", in every run of that seed.
- **Trace.** n3 accepted it at 14.8 s with `copies: 2`, 0.8 s after its link to n2 was cut. n3 was wiped, and gave n2 up. The copy was at n4: the outbox listed the letter at 36 and 48 s. The repeat at 50.6 s therefore sent nothing new,
  and the letter rightly failed at its first deadline, 4 s before a path came back. The node was right.
- **Cause.** The judge cannot see which friend has a copy, and one that was just cut off can still be reached through the mesh. So it took the letter for erased, and timed it from the repeat.
- **Fix.** A letter that the outbox lists after the loss, and before any repeat, was not erased. It is then held to its first deadline, and has none of the excuses of an erased one. No other letter is judged differently.
- **Tests.** In judge_test.go, "not erased after all", and two plants with `survivor` that the old rule let pass.
