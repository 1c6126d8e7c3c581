# What 843aa44 erased came back after a lost disk

**Found by** a tester (a model): `upgrade_then_lost_disk_returns_an_erased_conversation`.

**How it showed.** The conversation was copied from the inbox again.

**Cause.** That release noted erasures only by the file's cursor.

**Fix.** The first start notes as erased each message before that cursor which a file with no gap lacks.

**Test.** `TestWhat843aa44ErasedStaysErasedOnANewDisk`.

**Cost and what is left.** It covers only a file to which 9ca07a8 has added no message, on a node with no later erasure.
