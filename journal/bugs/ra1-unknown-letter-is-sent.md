# A letter that was called unknown, or cancelled, was sent after a late mount (RA1)

**Found by** the tester `t2-record`.

**How it showed.** Two letters were accepted in a blackout. After a boot without the data disk their ids said `unknown`, and one was cancelled. With the disk back, both were delivered.

**Cause.** `unknown` for an id with no record was a guess that nothing recorded, and what turns up late is sent.

**Fix.** The id is written down, and a cancel waits for that. Such a letter is settled as `unknown` when it turns up, unless its key has been repeated (`outbox/disown.go`).

**Test.** `TestALetterThatWasCalledUnknownIsNotSentWhenItTurnsUp`.

**Cost.** A record for each such id, up to an eighth as many as outcomes. A question is answered before its record is synced, so a crash just then can still let the letter go.

**Alerts.** The cancel of an alert with no record is written down likewise, unless the alert is started again (`TestAnAlertThatWasCancelledWhileItWasLostStaysCancelled`). A question alone stops
no alert, so its answer no longer says that the alert goes to no other name.
