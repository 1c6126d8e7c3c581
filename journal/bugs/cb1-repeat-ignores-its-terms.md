# CB1: a repeat of a list ignored `--urgent` and a longer `--deadline`

**Found by** the tester `t3-clients`, on real processes. The second run exited 0, and a home that returned after the first deadline never got the alert.

**Cause.** The same key, text and names are the same alert, whose terms are fixed. The answer gave those, and the command did not look.

**Fix.** It compares them while some name still waits, and says how to start afresh.

**Test.** `TestARepeatOfAListThatAsksForMoreIsRefused`. **Cost.** That refusal is new.
