# Moves during a catch-up

**Found by** a tester, on real processes, in the fixes for [old copies](a-restore-trusted-an-old-data-disk.md).

| How it showed | Cause | Fix |
|---|---|---|
| An old copy's `data/` was moved while it caught up, and a read letter was then `expired`. Version 0.7 has that too. | Any store that was stopped in order counted as moved whole, which ends every doubt. | One that was behind stays as it was. |
| A node that was half open on an empty disk was moved, and mail became `unknown`. | Its friends' marks were later than the empty disk's, and so seemed to be of a later run. | An empty disk has no mark to compare. |
| A folder was moved with a friend on. That friend restarted while the node was half open, and mail became `unknown`. | A pause forgot that the friend had stayed on. | The guard remembers that until it next closes, but not across a restart. |

**Open.** A `data/` that is copied after a power cut counts as a copied folder. If all friends had that cut too, mail that is under way is `unknown`, where 0.7 delivers it. That is the price of never calling a read letter `expired` on an old copy.
The same tester saw that a half-open page shows no older unopened mail until its first letters have been opened, as it has no saved place before that. Only the manual was corrected.

**Tests.** The scripts `move_erases_the_doubt_about_an_old_copy`, `half_open_node_takes_its_move_for_a_restore` and `sound_move_makes_mail_unknown`, whose case `data` is an expected failure.
