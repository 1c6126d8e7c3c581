# Conversations kept too little for each, and too much in all

**Found by** a tester (a model): `persons_conversations_drop_photos_far_below_the_limit`, `kl49_page_drops_mail_that_it_said_it_keeps`, `peoples_sent_photos_fill_a_small_disk_for_good` and `peoples_sent_texts_outgrow_a_small_router`.

**How it showed.** A person kept 1 of 40 photos on an empty disk, while 170 people with one photo each filled a small one.

**Cause.** Each book had fixed limits, which nobody added up.

**Fix.** A shelf counts all books against one budget, which follows the disk and the memory. Once that is spent, the largest book drops half of its pictures or of its texts.

**Test.** `TestHistoryGoesOnlyOnceTheSharedBudgetIsSpent` and `TestLinesAndNotesFollowTheMemory`.

**Cost and what is left.** One book can take 64 MiB, all of which its page loads, and which an erasure writes afresh. A book's lines count against memory only once it is open.
