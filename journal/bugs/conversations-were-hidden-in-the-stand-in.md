# Calls passed over conversations in the stand-in

**Found by** a tester (a model): `restart_after_a_blackout_says_no_conversations_are_kept`, and the storms with seeds 6109 and 6113. (A7, P4, P8)

**How it showed.** For 10 s after a restart the page was told that no conversations are kept. In storm 6109, lines of a removed conversation were shown after the upgrade.

**Cause.** The stand-in is entered only once the mail is open, and calls did not wait for that. By reading, a removal in that time did nothing, and a send got `not_kept`. In the storm, 9ca07a8 had changed to the stand-in at a kill. The removal there could not name the lines that only the hidden file had, and the upgrade joined the two files.

**Fix.** Every call enters the stand-in first, and gets 503 while the mail is closed. When an earlier release's stand-in is entered, an erasure that reaches past all that one file has had was made in the other. It then takes that file's read lines of the same conversation and run, unless the other has kept them.

**Test.** `TestNoCallPassesOverAStandInThatIsStillToBeEntered` and `TestAnEarlierReleasesErasureReachesTheFileThatItHadHidden`.

**Cost.** If 9ca07a8 went back to the hidden file, and a message that was unread at the removal was read there, that goes too. Its files have no time of reading.

## The other two reports of storm 6113 are no breaches

- **31 entries were back after an erasure.** They were never erased. The node had lost its disk 7 s before, and what the inbox gives back is unread. The client had fetched only the first page when it removed the conversation, and a removal spares unread messages. The judge went by what had been shown before the loss. One entry was traced.
- **An outcome was repeated.** A deadline passed while the node had no link, and its disk was lost a second later. That is the limit "Done alone", which names `unconfirmed` twice.
