# After a lost disk, trims filled a full node for good

- **Found by** the new `TestANodeWithEveryShareFullKeepsToItsBudgetAndRecovers`, on disks of 4 and 16 MiB. No test had filled every share at once and then lost the disk.
- **How it showed.** Trims took the whole reserve, writes failed, and no mail could be acknowledged.
- **Cause.** A catch-up writes batches in the order in which friends send them. A friend with little room has only late ones, and sends them first. The disk drops only its first records, so trims carried mail forward and freed nothing.
- **Fix.** Once trims are running out of room, the live batches in front of dead records move to the disk's end, unchanged. See `maillog/turn.go`.
- **Rejected.** Fetching in order would make each catch-up wait for its slowest friend, and mend no store that is already so.
- **Cost.** On such a disk, a batch can be written several times before it is trimmed.
- **Later.** `every_share_full_at_once` now and then got 507 with 72 MB dead. The node said that it frees room only while trims had room, and so not just before a move. Nor did it for 5 to 400 ms while a round was due, and waited for the last trim's sync. Both now get 429.
- **Rejected.** Moving as soon as trims reach the reserve. A moved batch that becomes the oldest has the whole log in front of it, so 85 MB went round for each trim, for 100 s, in 1 of 5 runs. That can still happen at the last of the room, and was not seen there in 8 runs.
