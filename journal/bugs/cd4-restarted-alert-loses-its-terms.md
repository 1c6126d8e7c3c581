# CD4: an alert that was started again lost its urgency, or its names, to its first try

**Found by** a tester, on real processes. It is the rest of [RC10](rc10-restarted-alert-ended-by-its-first-try.md).

**Cause.** When the first try turned up, it took only the deadline from the later one. And of two letters with one id the earlier was kept, even if it had lapsed.

**Fix.** The alert that stays, and its waiting letters, are urgent if either try was. The later letter is kept if the earlier has lapsed with no answer and had the nearer deadline. A destination that has refused the id still refuses it.

**Cost.** If one name's letter was cancelled by its own id on the lost disk, the alert that was started again for longer now reaches that name. A cancel of the alert holds.

The first form of this fix also undid, at the next restart, a cancel that came after the two had met.

**Tests.** `TestAnAlertThatWasStartedAgainKeepsItsTermsWhenItsFirstTryTurnsUp`, `TestAFirstTryThatTurnsUpKeepsItsCancel` and `TestTheCancelOfALetterThatBothTriesHadOutlastsARestart`.
