# A passing read error at a later start dropped accepted letters (Z4)

**Found by** the tester `t-fix-store`, with `upgrade_read_error_at_the_second_start_drops_mail.py`.

**Cause.** A store of format 1 that gave read errors was tried again only at the start that builds the new store, though a later one may still owe the conversion.
The running node never read it again, and called its letters `unknown`, which the next start took back.

**Fix.** Every start that finds such a store tries it for 30 s. The running node then tries after 15 s, and at doubling pauses of up to an hour, and boots again
once the file can be read or is gone. Until then an id that may be in it gets 503.

**Tests.** `TestAnOldStoreIsWaitedForAtALaterStartToo`, `TestTheNodeBootsAgainOnceItsOldStoreCanBeRead` and `TestALetterInAStoreThatMayYetBeReadIsNotUnknown`.

**Cost.** With a sector that stays bad, each start only relays for 30 s, and such ids have no state, until that file is moved away.

**Still open.** A letter that is read late is cancelled if a newer one to the same name was accepted meanwhile (`TestLettersInAStoreThatIsReadLateAreAllSent`).
