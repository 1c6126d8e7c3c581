# The page showed an answer that might not stand

**Found by** a tester (a model), by reading. (BU14)

**Cause.** The page left out every failed answer. So it showed "Safe" as given while a later "Need help", which was `unconfirmed` or `unknown`, might be the one that counts.

**Fix.** Only an expired answer is left out. After one in doubt that differs, no choice is marked.

**Test.** `questions.test.js`.
