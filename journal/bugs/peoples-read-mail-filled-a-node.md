# People's read mail filled a node (F109, F112)

- **Found by** testers, with `read_mail_of_people_stops_a_small_node`, `read_texts_stop_all_mail_to_a_small_router` and `short_texts_fill_every_persons_inbox`.
- **How it showed:** all mail stopped while each person's `inbox_used` was 0.1 to 0.3, so no page freed what she had read.
- **Cause:** that figure went by a constant 4 MiB, and the shares add up to more than a small disk or memory. Each entry also counted 2 KiB more than the manual said, to stand for memory.
- **Fix:** the figure is at least the use of the tightest shared room (disk, memory, inbox, all people's part), up to 0.75. That is above the page's threshold and below the warnings'. It refuses nothing: shrinking the shares instead would have expired mail that fits. The 64 MiB and the 32 KiB count entries as the owner's inbox does. The 2 KiB stay in her own 4 MiB, where they keep her to half of a small board's memory, and the manual states them.
- **Tests:** `trays_test.go` in inbox.
- **Cost:** on a node that is half full, read mail gives up its copies at friends sooner.
