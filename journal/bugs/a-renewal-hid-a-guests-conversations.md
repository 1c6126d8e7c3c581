# A renewal hid a guest's conversations

**Found by** a tester, on real processes. It came with [another fix](a-give-up-or-a-snapshot-gave-a-guest-anothers-mail.md), and no release has it.

**How it showed.** After `person renew` at a whole node her page was blank, with no `lost-` name and no warning until the next start.

**Cause.** With an unknown token, the renewal gives the name a new tray. The mailbox gives the old one a stand-in name only if its inbox has mail. The shelf does that for conversations, but looked only as the log opened.

**Fix.** A renewal goes through the shelf, which then looks again.

**Test.** `TestARenewalThatGivesANewTrayListsTheLastOnesConversations`. **Cost:** one reading of the list of people for each renewal.
