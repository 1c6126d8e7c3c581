# CB8: the page gave a new alert the key of one that was stopped

**Found by** the tester `t3-clients2`, in Chromium. After a lost answer, Stop and a corrected list, a home that was off never got the alert.

**Cause.** The page keeps the key of an unanswered text, so that a second press repeats nothing. The new alert so shared the cancelled letters.

**Fix.** The key of a stopped alert [is not used again](cd5-page-reuses-an-old-alerts-key.md). **Test.** "an alert that follows a lost answer and a Stop goes to all its names".

**Cost.** Those who had the stopped alert get the new one too.
