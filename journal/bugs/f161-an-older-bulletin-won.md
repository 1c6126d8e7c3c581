# An older bulletin won, and an old date ended a warning (F161, KW3)

**Found by** the testers of warnings and of a storm season, and by a storm's record.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| A restored office's newest bulletin lost to one that it had forgotten. | With no date, a number was one above the last. | It also counts the ages of those that it has. If a lost one is higher even so, the sender signs its own again. | `TestALaterBulletinNeverLosesToAnEarlierOne` |
| One boot with an old date ended a warning at the next. | Time off counted from the last date. | It counts from the highest. A clock that stays behind is counted by itself, and one that is set while the node runs is believed. | `TestTimeOffCountsFromTheHighestDate` |
| A replaced bulletin showed after a later one. | Its replacement came last. | Unsigned word of each end goes first, is saved, and is passed on. It only keeps out a bulletin that would be out of order. | `TestAReplacedBulletinDoesNotComeAfterALaterOne` |

**Rejected.** Holding a late bulletin for 30 s only narrows the third. A jump of the number after each loss would let an earlier dateless run beat a later one that has the date.
Refusing replacements until every friend has answered would silence an office in a storm. My first high-water mark ignored a clock that is corrected while the node runs, and an old test showed that.

**Cost.** A bulletin that is signed again gets a new id, and readers see its text again. Until the sender hears of the lost one, that can show. A friend on 0.7 passes no word of ends on.
