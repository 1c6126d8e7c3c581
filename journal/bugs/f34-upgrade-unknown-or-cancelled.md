# The upgrade made waiting mail unknown, or cancelled it (F34)

**Found by** the tester `operator`, with `upgrade_makes_mail_unknown_with_no_loss.py` and `upgrade_lost_disk_cancels_waiting_mail.py`.

**Causes.** Any doubt in a store began a new era, which made every letter that may have left unknown. A first start with a friend away looks like a
start on an empty disk, so most nodes had that doubt after one restart alone. And a letter that a lost disk had left in a hole of the new log came back
with a new number, behind later letters, so it had to be cancelled.

**Fix.** Format 1's own rule is carried over. A letter's origin names its old era, and the conversion keeps the eras that the store owned or claimed.
Only a letter to an era that is not owned is unknown, so an old loss no longer harms later mail either. A claim holds once all friends but one have answered with no later copy,
since two friends held all that was shown. The letters' numbers are reserved first, and friends get those before any letter. So a letter comes back under its own number.

**Considered.** Telling a first start from an empty disk by the store: the two leave the same lineage and ledger. Importing the later letters again too: that cannot move
letters that were accepted since the upgrade, whose ids are their numbers.

**Tests.** `TestAStoreThatFriendsConfirmMakesNothingUnknown`, `TestAnOldLossMakesUnknownOnlyWhatMayHaveArrivedBeforeIt` and `TestLettersThatAreConvertedAgainKeepTheirOrder`
(simulator; all failed before), and `TestALetterThatIsConvertedAgainGoesBeforeNewOnes`. Both scripts hold.

**Cost.** An imported letter's origin may have 8 bytes more, which 843aa44 skips. A letter that 843aa44 converted names no era, so it is unknown to a node that had lost history, even if it had never left.
