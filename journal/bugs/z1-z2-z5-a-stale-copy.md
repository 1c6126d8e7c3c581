# A stale copy was taken for a sign of a loss (Z1, Z2, Z5)

**Found by** the tester `t-fix-store`: `upgrade_after_many_restarts_makes_mail_unknown` (Z1), `upgrade_past_a_release_makes_mail_unknown` (Z2) and
`upgrade_shows_long_acknowledged_mail_again` (Z5). No disk was lost, yet waiting letters ended `unknown`, or acknowledged ones came back. F32's fix caused Z1 and Z5.

**Cause.** A copy counted as later than the store unless its position showed otherwise. Format 1's ledger has only 16 boots, and parcels of format 2 have no position.
Such a copy voided the store's eras, and was merged, although format 1 had dropped the acknowledgements of all but 64 boots.
The catch-up that fetched it also began a new era if another friend was in the middle of its first refill.

**Fix.** A fetched copy is compared with the store, or with what the log has converted. If its generation, verdicts, entries, acknowledgements, letters and outcomes add
nothing, it is left out. An entry whose letter the store has taken, and whose boot has 64 later acknowledged ones, counts as acknowledged.
A catch-up that only wants parcels doubts a half refilled friend only if some friend has a mark that the log lacks.

**Tried.** The comparison alone: Z2's script still failed, by the half refilled friend. Trusting a store with a full ledger was rejected, since an old backup has one too.

**Tests.** `TestACopyThatAddsNothingMakesNothingUnknown` and `TestCopiesWithNoPositionConfirmAStoreThatOnceStartedAlone` (simulator), and for Z5 `TestAnEntryCountsAsAcknowledgedOnceThatIsForgotten`.

Only a catch-up could fetch a copy, so the node was still closed until all its friends answered. It now reads the one copy first (`upgrade/look.go`, `TestAStaleCopyClosesNoNode`).

**Not changed.** A restart in a catch-up for a later copy forgets that it only wanted parcels. A copy with letters whose outcomes the store has forgotten (after 100,000) still counts as later.

**Cost.** Such a conversion reads the store and each such copy once more. Its last record has one more number.
