# Correcting an older roll call made it the latest

**Found by** a tester, on real processes (`correcting_an_older_roll_call_makes_it_the_latest.py`). A home answered a drill "Safe" and a later roll call "Need help". After the drill's list was corrected, `tally` said "Safe".

**Cause.** The command, and the rule that forgets the latest roll call last, took any alert that asks no other again for a new roll call. The API did not say which lists belong together.

**Fix.** A corrected list has `corrects`, the id of the first. The latest roll call is the one that began last, and `tally` shows its newest list. Giving a correction the first list's `roll_call` was ruled out: cancelling the old list would then stop the new one.

**Tests.** `TestTheTallyIsOfTheNewestListOfTheRollCallThatBeganLast` and `TestACorrectionDoesNotMakeARollCallTheLatest`. The judge of the drawn roll calls had the same mistake, and now keeps its latest through a correction.

**Cost.** One more field in the API. Against a node that still runs 9ca07a8, the command behaves as before.
