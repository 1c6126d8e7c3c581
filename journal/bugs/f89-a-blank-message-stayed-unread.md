# A blank message could never be read (F89)

**Found by** a tester, with `blank_message_can_never_be_read`.

**Cause.** A message is read once its body has been on the screen, and this body had no size.

**Fix.** Every body has a least size.

**Test.** `questions.test.js`.
