# An old store was deleted unread (F31)

**Found by** the tester `operator`, with `upgrade_late_mount_deletes_old_store.py`, `upgrade_deletes_mail_that_old_program_took.py` and
`upgrade_again_after_going_back_loses_mail.py`. Each lost 5 of 5 accepted or delivered messages, and the log said "nothing lost".

**Cause.** A record said that format 1 was over, and not which store had been read. After it, any `store-1.db` was removed.

**Fix.** A conversion's last record names its sources. Any other store is converted by union, in a new round.

- A plain cursor meant "has passed all old mail", so its acknowledgement would have freed the late entries unread. Cursors now name the round,
  and an acknowledgement names each entry that it frees.
- A late letter is sent, unless the node has accepted a later one to that name. Then it is cancelled, as the lost branch of a fork is.
- A damaged store is renamed and not removed, and a file that was swapped after it was read stays.
- Merging anything would merge another node's store. One that holds a copy for this node is refused, and so is any store beside replaced keys.

- A conversion can itself turn up late, as the tail of an earlier term. Its round is then the term that kept it, and of two letters with one id the tail's keeps its place
  (`TestEntriesOfAConversionThatTurnsUpLaterReachEveryReader` and `TestLettersOfAConversionThatTurnsUpLaterKeepTheirOrder`, which both failed without that).

**Left open.** A node that starts without its disk cannot tell whether that is lost or will be mounted, and must open in the first case. Newer mail then passes the mail on that disk.
Its unread mail is listed late, and its unsent letters to the same names fail (`TestMailOnADiskThatIsMountedLateIsAllSent`, expected to fail).

**Considered.** Keeping plain cursors until a second round comes. That fails for a node that opened with no old mail at all, whose readers
have plain cursors that have passed nothing.

**Tests.** `TestAStoreThatTurnsUpLaterIsMergedForEveryReader` and `TestTheLettersOfAStoreThatTurnsUpLaterAreSentIfThatKeepsTheOrder` (simulator; both failed before),
`TestTheOldStoreOfAFriendIsRefused` and `TestADamagedOldStoreIsSetAside`. The three scripts hold.

**Cost.** New records of format 3. A converted node's cursors are about 40 characters longer. A store that is still there is read at each opening.
