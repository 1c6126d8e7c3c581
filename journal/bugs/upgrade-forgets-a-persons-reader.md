# The upgrade forgot a person's unnamed reader

**Found by** two testers (models): `upgrade_forgets_a_persons_default_reader`. The fix of F89 caused it.

**How it showed.** After an upgrade from 9ca07a8, a person's new reader or forward freed mail that she had not read.

**Cause.** Format 4 stores no `default` while it is alone. The upgrade made one only for the node's own mail.

**Fix.** It makes one for each person who has no reader too, if the node has ever freed mail.

**Test.** `TestAPersonWhoAcknowledgedUnderFormat4StaysAReader`.

**Cost.** Format 4 does not say who acknowledged, so a person who never did gets one as well. `reader remove default --person NAME` ends it.
