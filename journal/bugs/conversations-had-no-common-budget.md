# Conversations kept too little for each, and too much in all

**Found by** a tester (a model): `persons_conversations_drop_photos_far_below_the_limit`, `kl49_page_drops_mail_that_it_said_it_keeps`, `peoples_sent_photos_fill_a_small_disk_for_good` and `peoples_sent_texts_outgrow_a_small_router`.

**How it showed.** A person kept 1 of 40 photos on an empty disk, while 170 people with one photo each filled a small one.

**Cause.** Each book had fixed limits, which nobody added up.

**Fix.** A shelf counts all books against one budget, which follows the disk and the memory. Once that is spent, the largest book drops half of its pictures or of its texts.

**Test.** `TestHistoryGoesOnlyOnceTheSharedBudgetIsSpent` and `TestLinesAndNotesFollowTheMemory`.

**Cost and what is left.** One book can take 64 MiB, all of which its page loads, and which an erasure writes afresh. A book's lines count against memory only once it is open.

## The budget erased history at the upgrade

**Found by** a tester (a model): `upgrade_drops_conversations`. Seconds after the upgrade, 279 of the owner's 560 messages were left, with 54 MiB free.

**Cause.** Books that were each within 9ca07a8's limits were together over the new budget, which applied at once.

**Fix.** A book counts only with what it has beyond its size at the upgrade. The first line added to a file names that size, and so does each rewrite. A file that names none is an earlier release's.

**Not chosen** (reasoned). If old lines simply did not count, dropping them would free no budget, so the first cut would take them all. Keeping the old limits as floors lets books grow until a small disk is full.

**Test.** `TestAnEarlierReleasesHistoryHasRoomBesidesTheBudget`.

**Cost.** An upgraded node's books may take what they had plus the budget, on the disk and in memory. A disk that they had filled stays full until somebody erases. If damage takes every line that names the size, the book inherits anew, up to 8 MiB.
