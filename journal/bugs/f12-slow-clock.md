# F12: a slow clock after the loss of all copies failed the first new letters

- **Found by** the tester `guards`: `slow_clock_after_a_loss_makes_new_mail_unknown.py`. A node had caught up once. It then lost its disk with its only friend, and started a day behind. Both letters between it and an old correspondent ended `unknown`.
- **Cause.** With no disk left that knows the last term, only the time of day put the new one above it. The node's letters were then numbered below those that had been taken.
  The correspondent showed it a higher number, which closed it again, and began yet another era.
- **Fix.** A catch-up in doubt sets a bit above the time of day in its term, and later terms keep it. So it is above every term of the first era, also in 1970.
- **The same mistake elsewhere.** A generation's bits outweighed the time of day, so a name with new keys had no clock in its terms at all, and failed like this with a right clock.
- **Tests.** `TestASlowClockAfterATotalLossMakesNoNewLetterUnknown`, `TestNewKeysOutliveTotalLossesToo`.
- **Cost.** None in format or protocol. A node that is restored with only a friend that it had once given up, and that knows of no other, now makes a term below the one that it lacks. Its correspondents then close it once more, where it used to notice nothing.

**A second total loss.** The bit is set by then, so the clock decided again. A friend that admits a loss now gives its time of day in its answer, and a catch-up for which nobody vouches takes the latest.
That costs 4 bytes, which 843aa44 skips. A friend whose clock is far ahead at such a loss raises the term, as the node's own always could, and a later total loss then falls below it.
Slow clocks are far more common than fast ones. `TestASlowClockAfterASecondTotalLossMakesNoNewLetterUnknown` failed before. So did `slow_clock_after_a_second_loss.py` on real processes.

**Slow clocks all round.** The letter is then numbered too low, and the correspondent closes the node again, in doubt. That made it `unknown`, though it had never left. A letter that this boot has accepted has all its notes,
whatever a catch-up doubts, so it is now `expired`. `TestALetterThatSlowClocksHaveNumberedTooLowIsNotUnknown` failed before. The model has the rule, as `ok/ask-own-boot`.

**What is left.** It still fails. A node that has already lost history once loses all copies again, and its clock and all its friends' are slow then. It and they are the same as after a first loss on that earlier day. Nothing that it can reach before it accepts mail need know its last term: its record in the
directory names only the era, and dies with its landmarks. The letter could be numbered afresh once the correspondent has answered. But its id is its number at both ends, and after a further loss nobody
could say under which number it had left, so `expired` could be false. That was worked out on paper, and not built. `TestSlowClocksAllRoundAfterASecondTotalLossMakeNoNewLetterUnknown` shows it.
