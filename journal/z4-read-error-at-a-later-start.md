# A passing read error at a later start dropped accepted letters (Z4)

**Found by** the tester `t-fix-store`, with `upgrade_read_error_at_the_second_start_drops_mail.py`.

**Cause.** A store of format 1 that gave read errors was tried again only at the start that builds the new store, though a later one may still owe the conversion.

**Fix.** Every start that finds such a store tries it for 30 s.

**Test.** `TestAnOldStoreIsWaitedForAtALaterStartToo`.

**Cost.** With a sector that stays bad, each start only relays for 30 s, until that file is moved away. Errors that last longer than that still have the effect that was found.
