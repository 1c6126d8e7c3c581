# QC5: the stand-in brought back what was erased, if the folder was read-only at the join

**Found by** the tester `t3-page`, on real processes. [OC2's fix](oc2-late-disk-hides-conversations.md) caused it.

**Cause.** The stand-in could not be emptied, so the next start joined it again. Only the file that was in use knew of an erasure.
For the same reason an old `data/` ([QC3](qc3-removed-conversation-returns.md)) and the inbox after a lost disk brought messages back.

**Fix.** Each erasure leaves a note in the mail log, with a hash of each message that it took (conversation/erasures.go). The book enters no such message, and sweeps its file of them.

| Option | Verdict |
|---|---|
| Note which stand-in was joined | It mends only this one of the three. |
| Note a time or a cursor | It has no limit, but a wrong clock or a lost branch would erase what nobody had. |
| List every message | A full file is 280 kB of hashes, which mail would wait behind, and each catch-up fetch. |

**Open.** The list has the newest 1,000 of an erasure, and 32 KiB in all. With no room for it, the erasure goes on without. `TestALongErasedHistoryStaysErasedOnANewDisk` is expected to fail.

**Cost.** An erasure waits for one more copy, of up to 8 kB, and a start reads the file once more. The very same message, with its id and body, is not entered again while it is listed.

**Tests.** erasures_test.go, and `TestAnErasedMessageInTheInboxStaysErasedOnANewDisk`, which had been expected to fail.
