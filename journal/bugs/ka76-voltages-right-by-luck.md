# The test of voltages holds by luck (KA76)

Open. No promise depends on it.

- **Found by** [a change of timing](../fewer-packets.md). In 8 of 600 simulated networks, a node is over a neper from the direct solution, and 1.45 at worst.
- **Cause.** Corrections come one hop a tick, and a new field's fine band lasts three ticks.
- **Attempt.** With five or eight ticks, none of the 600 is off by more than 0.86, for under 0.5% more adverts. But with six, seed 830004 of `TestAgesAreRightOnSharedMedia`
  ended with 21 loud links. That was not traced, and harms users more, so the change was taken out.
- **Test,** expected to fail. `TestVoltagesMatchADirectSolveWhereCorrectionsTakeManyTicks`.
