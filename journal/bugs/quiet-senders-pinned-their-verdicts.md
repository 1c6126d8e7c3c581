# Quiet senders pinned their verdicts (F109)

- **Found by** a tester, with `read_backlogs_fill_a_small_disk_for_good`: after 24 backlogs a disk of 3 MiB was full for good, with nothing unread.
- **Cause:** only a later letter's record said which verdicts could go, and all letters of a burst carry the number from before it.
- **Fix:** a request with no items may carry that number, and the inbox writes it in a record of its own. A sender sends one after a burst of 64, or after any burst to a crowded name. It can be lost, and old stores have had none, so a crowded inbox also prompts its quiet senders, 16 at a time, from every 5 s down to every 10 minutes. The model needed no change: `reportSettled` always went without a letter.
- **Tests:** `settled_test.go` in inbox and outbox.
- **Cost:** two small datagrams and a record for each long burst. A sender that returns from an old image with no friend hears `unknown` for such a burst, as it would have after one more letter.
- **Weighed:** telling only when crowded would leave an inbox hovering there, where senders do not wait for their friends. Telling after every burst of 8 costs a radio too much.
- **Left:** a sender that runs an earlier release, is reached only by courier, or goes for good before it has told, still pins its last burst. Forgetting those would turn a true `delivered` into `unknown`.
