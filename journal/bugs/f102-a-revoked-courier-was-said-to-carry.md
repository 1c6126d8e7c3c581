# A revoked courier was said to carry mail (F102)

**Found** by a tester at 9ca07a8: `revoked_courier_still_said_to_carry`, also with new keys.

**Cause.** A holder was only ever added.

**Fix.** A holder is stored with the generation of its keys, and counts only while the notices agree. One that declines a pouch which it had accepted stops counting too.

**Not taken.** Clearing holders as a notice arrives: that misses one that comes while the log is closed.

**Cost.** A new record in format 5, a byte longer for each holder. **Test.** `TestACourierThatHasLostItsKeysCarriesNothing`.
