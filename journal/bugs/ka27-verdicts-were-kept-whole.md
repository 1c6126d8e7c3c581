# KA27: verdicts that could not be forgotten filled a node

- **Found by** the fault search and by reading (models). Two known issues had this one cause: senders that vanished took a node's memory, and refusals behind a waiting letter took the last of its disk.
- **Cause.** A verdict is kept until its sender has settled it and all before it. Each took about 43 bytes of disk and 500 of memory.
- **Fix.** A crowded inbox packs those that have no entry, up to 256 to a record, in a few bytes each. A pack has each number and mark, so the answers are the same, and the model is unchanged. Where the log has since been spliced, a start unpacks them for the rules of forks. See `inbox/pack.go`.
- **Rejected.** Forgetting them would make letters `unknown` for lack of room. A settled range in the request helps only senders that are upgraded, and that come back.
- **Tests.** `TestAFullDiskGoesOnRefusingBehindALetterThatWaitsForRoom`, `TestASenderThatIsGoneForGoodPinsNoMemory` and `pack_test.go`. The second now frees its mail first, as unread mail has its own limit.
- **Cost.** A crowded node goes through its verdicts up to once a second.
- **What stays whole.** Up to seven of a sort for each sender, bars, and verdicts from before a fork or a late disk.
