# One name took the whole inbox (F112)

- **Found by** a tester, with `one_name_takes_the_whole_inbox`: a gauge's 4,195 readings kept out a clinic's urgent letter.
- **Cause:** only the outbox had a share for each name, though the manual promised it of both.
- **Fix:** while one other node has a quarter of a full inbox, the rest share a further 32nd. Each may use it up to a 128th of the inbox, or for urgent mail. The node's own mail counts among the rest.
- **Test:** `TestOneSenderLeavesRoomForOthers`.
- **Cost:** up to 4 MiB of disk, and 64 KiB of memory on a small board.
- **Weighed:** a cap of 31/32 for one sender would lower the manual's figures, and senders would wait while `inbox_used` was under 1.
