# A renewed or new guest saw no mail, or could not be renewed (F146, KW7, KU9)

**Found by** testers: `renewed_guest_gets_no_mail_from_those_whose_letters_she_has_read`, `guest_cannot_be_renewed_if_her_name_was_once_removed_twice` and `new_person_at_a_half_open_node_sees_no_mail`. KU9 came from reading.

**Causes.** The page skipped a tray with no new entry, so it never showed the inbox her place. A tombstone was compared with the birth of a name's row, which is its first holder's. A new tray waited to pass old entries, though none can be its own. And a person whose record was not in hand could only be added, as her own successor.

**Fix.** Each person of a half-open node has her book, which always scans. The tombstone is compared with the row's last write. A tray [says what past it has](../../internal/mail/inbox/pasts.go). A name with no record can be renewed only if her token proves her tray. After a restore that stays open: [one attempt was undone](../renewals.md#wrong-guesses).

**Tests.** The first and third script, and `TestANameThatWasOnceRemovedTwiceCanBeRenewed`, `TestNoLetterIsDeliveredThatItsPersonCannotSee` and `TestAPersonWhoseRecordIsDarkCanBeRenewedByHerToken`.

**Cost.** None found.
