# Erased mail stayed on the disk

**Found by** a tester (a model): `removed_persons_mail_stays_on_the_disk`. (F86, PE6, P8)

**How it showed.** After `person remove` and a restart, what she had got and written was in `data/` as plain text. Erasing a conversation took the same path.

**Cause.** An erasure only appended records. A small log is never trimmed, a trim frees only whole segments, and a dead segment could join the stock with its bytes.

**Fix.** Each erasure writes a record that asks for a purge (`maillog/purge.go`). The store begins a new segment, and trims replace all before it, paced like those of an untidy log. The store then removes the dead segments and overwrites the stock, and only after that writes the record that ends the duty. A start that finds the duty open begins the round again. A removed person's pending letter asks for another purge when it ends.

**Test.** `TestAPurgeOutlastsAFaultAtAnyStep`, `TestAPurgeLeavesNothingInAnyFile`, `TestARemovedPersonsLettersStillGoAndThenLeaveTheLog` and `TestEachErasureHasTheLogPurged`.

**Cost.** Two new kinds of record in format 5. Each erasure writes and copies all live mail once more.

**Rejected.** `row.Outdated` trims at once, which would hold up mail on slow links. The tenancy note's place cannot say that the files have gone, and conversations have none. Zeros over a record cost the rest of its block. Trimming with no friend would leave batches that never get a copy.

**What is left.** The purge waits for a friend and for room. With no inode and no stock the old segment goes on. Friends keep dropped, encrypted bytes until their segment ends. A letter of an erased conversation whose cancel is unanswered outlives that purge. What an earlier release erased goes with the next purge or trim.

**What a later tester (a model) found.** On a link of 16 kbit/s, a purge put one photo before an urgent offer and another before its outcome, which took 51 s (`erasure_holds_up_urgent_mail_on_a_slow_link`). A purge now waits four lulls before each such trim. Another tester's urgent text took over 150 s on a radio (`erasing_a_note_stops_urgent_mail_on_a_radio`), so a purge also waits while one trim would take over 10 s. Erased text then stays until an ordinary trim, as at 9ca07a8. Rewriting only the node's own disk would end both, and was not tried. Also, a catch-up from a friend that was off at the removal puts the text back on the disk (`catch_up_puts_a_removed_persons_mail_back_on_the_disk`, open).

A conversation that is erased while the inbox still has its messages stays too, since the purge carries those and freeing them asks for no other (`erased_conversation_stays_on_the_disk`, open).

[A local rewrite](a-purge-copied-all-mail-and-missed-some.md) has since replaced this purge.
