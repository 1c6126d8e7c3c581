# A full node could not free its room (F37)

**Found by** the tester `disks`, with five scripts. All hold now, on real processes.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `full_disk_cut_off_ack_frees_nothing`, `acks_wedge_a_full_cut_off_node` | Only what was Kept was trimmed, and nothing was dropped until the trim was Kept too. Acknowledgements then used up the reserve, and a drop needed a further write. | A log with no room trims what is Confirmed. The own disk drops once the trim is Confirmed, and after a failed write the drop goes alone. | `TestANodeThatIsCutOffFreesItsOwnRoom`, `TestADiskIsLostWhileItsTrimsAreCopied`, `TestADropGoesAloneWhenNothingFits` |
| `full_disk_small_ack_frees_nothing` | A full log was trimmed only once an eighth of it was dead. | It goes round once the waste has grown by a sixty-fourth, until there is room. | `TestALittleThatHasDiedGivesAFullDiskRoom` |
| `reserve_is_useless_when_root_fills_ext4` | The reserve was given to the file system, which kept it for root. | Three quarters of it are files that become segments by a rename. If freed blocks do not come back, the store frees no more and recycles its segments. | `TestRoomComesBackWhenNoFreedBlockDoes` |
| `no_inodes_log_fills_the_disk` | The last segment grew on, and only whole segments are freed. | The same files have inodes. | `TestRoomComesBackWithNoInodeLeft` |
| `full_hub_stops_its_friends_mail` (of F38) | Each friend's last segment pinned up to 256 KiB of the reserve with dropped records. | Friends' segments are small while the reserve is in use. | `TestWhatFriendsHaveDroppedDoesNotPinTheReserve` |

**Why friends need nothing new.** A batch that is trimmed before it is Safe can reach no friend, which is just the state of a batch that fits at none.
So a safe mark must cover the floor before the log is Safe past it, and every trim waits until all before it is Safe. Letting Safe jump to the trim
once that has its copies was considered. But a friend would then hold verdicts, carried out of a hole, that a catch-up could not tell from safe ones.
The model has the rule, as `without/mark-covers-floor`.

**Cost.** A node that has trimmed in this way, and loses its disk between its return and the copying of those trims, is in doubt. A full disk may have its
log written and copied again for a sixty-fourth of it. The reserve takes 13 more inodes. Less than that sixty-fourth still frees nothing until more has died.
