# Two races that showed once CI played every script

## A withdrawn bulletin showed for a moment after a start

- **Found by** `outdated_file_brings_a_bulletin_back`, in three of four runs on a busy machine.
- **Cause.** A friend gives the bulletins in force first. A later one ended the wait for all earlier ones, though one of those could be the withdrawal of a bulletin in the node's old file.
- **Fix.** The first answer also waits for those, within its 2 s.
- **Test.** `TestABoardFromAnOutdatedFileIsUncheckedUntilItIsUpToDate`, now in both orders.

## An old folder revived a token

- **Found by** `relabelled_token_returns_with_an_old_folder`, in 2 of 80 runs.
- **Wrong guess.** The first token's record was thought not to have reached any disk. The failing runs' registers had it.
- **Cause.** A token gets its number only once the node has read its log. The second token of the label was revoked before that, so the label's highest number was still the first token's.
- **Fix.** A token that leaves with no number still raises that of its label.
- **Test.** `TestATokenThatIsRevokedBeforeItsCatchUpEndsShutsOutEarlierOnes`.
