# F73: a delivered letter is hidden after a restart alone

**Found by** a tester: `delivered_letter_is_hidden_after_a_restart_alone`. The inbox gave 503, and the status showed nothing.

**Cause.** The node notes how far its log is safe only after a second, and a stop did not wait for that.

**Fix.** An orderly stop writes the note. After a power cut the entry still waits for a friend, since one with no copy must not be shown. The status and the 503 now say so.

**Test.** `TestMailFromJustBeforeARestartAloneIsShownOrWarnedOf`.
