# Mail from before an upgrade was marked `recovered`

**Found by** a tester, with `upgrade_marks_plain_mail_recovered`.

**Cause.** A converted letter was marked once any later letter had been freed and its sender had written again. A person's tray frees mail without waiting for the owner's.

**Fix.** That rule holds only for a later round of conversion, or after a catch-up. Otherwise converted mail has always been listed first. It costs nothing.

**Test.** `TestAPersonsMailMakesNoConvertedLetterRecovered`.

**What it leaves.** After a catch-up, the mark can still be needless.
