# A returning phone missed mail that was still in the inbox

**Found by** a tester (a model), with `phone_misses_mail_that_is_still_in_the_inbox`.

**Cause.** A stream read as the reader with no name, so that reader's acknowledgement hid mail which was kept for another.

**Fix.** A stream that names no reader lists the inbox itself.

**Test.** `TestAPhoneGetsMailThatIsKeptForAnotherReader`.
