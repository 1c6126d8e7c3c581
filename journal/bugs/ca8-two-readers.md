# CA8: two readers handle each message twice

**How it showed.** Found by the tester t2-clients, on real processes. A second `inbox --exec` began while the first was busy, as from cron. 10 messages were handled 18 times.

**Cause.** Each followed its own cursor.

**Fix.** A command that frees mail locks the token's file, which needs no write. A second one exits 1.

**Cost.** Two such commands can no longer run together.

**Test.** `TestASecondReaderHandlesNothing`.
