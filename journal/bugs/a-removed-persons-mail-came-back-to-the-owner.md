# A removed person's mail came back to the owner

**Found by** a tester (a model), with `removed_persons_mail_goes_to_the_owner`. A friend that was given up brought back 43 of her 60 letters after her removal. 9ca07a8 gave the owner none.

**Cause.** Each opening gave the owner the mail of every person who is not listed, even if the log knew that she was removed.

**Fix.** It frees that mail, and the removal's purge then takes the texts.

**Test.** `TestMailThatOutlastsAPersonsRemovalGoesToNobody`.
