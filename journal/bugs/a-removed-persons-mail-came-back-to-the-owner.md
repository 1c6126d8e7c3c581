# A removed person's mail came back to the owner (open)

**Found by** a tester (a model), with `removed_persons_mail_goes_to_the_owner`. A friend that was given up brought back 43 of her 60 letters after her removal. 9ca07a8 gave the owner none.

**Cause.** Each opening gave the owner the mail of every person who is not listed, even if the log knew that she was removed.

**Tried, and undone.** 25cd4e0a freed that mail at each opening. A new tester then lost delivered mail with `returning_removal_erases_later_mail`: if it is the removal that a friend brings back, the node has taken new letters for her meanwhile.
The note of her name cannot tell the two apart, since each later holder writes it again. A cure needs the removal's own place in the log. The owner can read all of the node's mail anyway, so the old bug harms less.

**Tests.** That script holds. The first and `TestMailThatOutlastsAPersonsRemovalGoesToNobody` are expected to fail.
