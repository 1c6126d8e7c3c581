# Joining two branches dropped delivered letters (F63, KL27)

**Found by** a tester, with `kl27_delivered_letter_is_dropped_unread` and two more scripts: one with a sender's new keys, one with an image from an earlier era.

**It showed** after a machine image was put back. The node fetched delivered, unread letters from a friend, dropped them, and said that nothing was lost.

**Cause.** `join` dropped an entry if the other branch had refused its letter, or had settled past it. That guessed that the other branch had taken and freed it.

**Fix.** An entry goes only if the other branch took that same letter. That alone would show a letter twice if the image had taken it again, freed it and trimmed its verdict.
So a letter with no key keeps an id too, if it may be older than the boot that took it. No younger letter can be in a lost branch.

**Tests.** `TestAJoinKeepsALetterThatTheOtherBranchPassed`, `…Refused` and `TestAJoinKnowsALetterThatTheOtherBranchHasFreedAndTrimmed`. In the model, `without/keep-refused`.
The model's judge and the simulator's have lost their excuses for this loss.

**Cost.** Such a letter can come after a later one, marked `recovered`. A backlog that arrives after a restart takes places among the destination's 100,000 ids.
Keeping every verdict until each friend has answered was considered, but has no bound while a friend is off.
