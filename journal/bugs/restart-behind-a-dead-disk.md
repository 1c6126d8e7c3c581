# A node that restarted behind a friend with a dead disk took no mail

- **Cause.** A boot wrote no verdict until a friend had answered it, in case its own disk is an old image. A friend that cannot read its disk relays, and never answers. One power cut can do both.
- **Fix.** After 22 s of that silence, letters are taken on blank receipts, as they already were without the restart.
- **The price.** `limit/fork-and-mute` in the model: an image behind such a friend can take an expired letter, if its sender has also lost the cancel and hears the old refusal late. That friend tells as little as one that has lost its disk, which the assumptions exclude beside an image.
- **Waits that stay.** `expired` needs that friend, whose disk may have a lost branch. An entry that was written just as all friends failed needs its sender's receipt or a mended friend, or a lost disk would have it shown twice. The status names the friends and the remedy for both.
- **Tests.** `internal/mail/inbox/mute_test.go`, `TestEachWaitForADiskNamesItsRemedy`.
