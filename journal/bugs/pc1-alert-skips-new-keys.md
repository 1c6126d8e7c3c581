# PC1: after a catch-up in doubt, an alert skipped a home that had once got new keys or lost its history

**Found by** the tester `t2-page`, on real processes. The fix for an alert that arrived twice caused it.

**Cause.** An unsent name's letter was taken to have left for the earliest era that the node knew, which was that of the first keys. A plain letter was taken to have left for the first era of the present keys.

**Fixed in part.** It goes to the keys that the name had when the alert was accepted. It also goes to a later era that is older than the alert or the letter, by the rule and the friends' clocks that already served letters of earlier releases.
If no friend has run on, only the time of day could tell an old loss from one that took this very letter. The name then stays `unknown`, so that nothing arrives twice.

**Cost.** The first form went to the present keys, and caused [CD7](cd7-alert-under-old-and-new-keys.md).

**Tests.** `TestAnAlertInDoubtGoesOnToANameThatOnceGotNewKeys`, `...ThatOnceLostItsHistory` and `TestALetterInDoubtGoesToANameThatOnceLostItsHistory`. `TestAnAlertInDoubtGoesOnToSuchANameAfterABlackout` is expected to fail.
