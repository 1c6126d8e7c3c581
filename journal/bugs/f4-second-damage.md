# A second damage went unnoticed (F4)

**Found by** the tester `disks`, with `second_damage_goes_unnoticed.py`. After one passing read error, a flipped bit took 25 of 600 unread letters with no word.

**Cause.** A head noted how many records were lost, and any smaller loss passed as that one.

**Fix.** The head has a digest of which records are lost. Any other set of holes is damage.

**Test.** `TestALossThatHasPassedExcusesNoOther`.

**Cost.** One more catch-up if some holes heal while others stay. At first the fix also [closed a node that had healed](z3-healed-store-waits.md).
