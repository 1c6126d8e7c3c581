# The fault scripts and the upgrade, before version 0.7

A tester (a model) who had written none of the code played all this on real processes, on six cores of a busy machine.

## The scripts

The 428 scripts of the earlier rounds were played once on 9332d905, 20 at a time. 404 held. These 24 did not:

| Kind | Scripts | What was checked |
|---|---|---|
| A regression, fixed | `street_on_one_channel_never_links` | [The list of friends filled the channel](a-home-with-no-terminal.md#friends-after-a-restore). |
| Fixed since | `wiped_sender_gives_up_saved_mail` | It holds with [the notes of waiting letters](waiting-letters.md). |
| Starved | `unread_photos_let_sent_texts_kill_a_small_router` | It holds alone, with a peak of 26.4 MiB. Beside 0c78beb7, which held with 24.0, it sent 21,000 readings in the time of that one's 29,000, and its set-up needs 25,000. That cost was not traced. |
| Played with too new a Python | `one_cancel_and_a_dark_friend`, `one_stuck_radio_takes_down_all_links` | Both hold with Debian's. |
| Limits | `kb18_repeated_key_arrives_twice`, `kb20_cancelled_letter_is_pending_again`; `kb16_image_shows_acknowledged_mail`; `two_lost_disks_fail_mail_that_never_left` | "Done alone", "An old image" and "Lost history". They fail on 0c78beb7 too. |
| A known issue | `blackout_makes_an_old_loss_look_new` | "Mail can be unknown though it never left". |
| They need a link to version 0.4 | `upgrade_old_friend_makes_waiting_mail_unknown`, `upgrade_rolled_back_image_cannot_read_its_friends_proof`, `upgrade_old_friends_keep_mail_from_a_courier`, `one_letter_with_a_huge_age_shuts_the_inbox` | The first two hold with 0c78beb7 as the old release. The third needs friends that carry nothing. The last one's mock dials as version 0.4, and `FuzzDatagramsOfAStranger` has its letter. |
| Replaced | The ten below | Each replacement holds. |

| Script | What changed | Its copy in `internal/lab/faults/scripts` |
|---|---|---|
| `peoples_sent_photos_fill_a_small_disk_for_good` | A folder is gone. | Only the printed figure differs. |
| `page_frees_mail_that_was_never_synced` | Conversations are in the log. | Stricter: a second kill, and the friend is off. |
| `removed_conversation_returns_after_a_damaged_line` | Likewise | Stricter: the other lines must be there, and read. |
| `no_such_person_replies_are_dropped` | Such mail fails, with no reply. | Equal: each of 3,000 outcomes must say why, and the owner has none. |
| `restart_while_behind_makes_later_mail_unknown` | The node is half open, and not closed. | The same final check. |
| `words_before_a_card_hide_it` | `announce` exits 1 for a revocation that it cannot check. | Equal: the notice must be stored and in force. |
| `person_added_again_hides_her_mail_that_comes_back` | A lost person's mail waits under a stand-in. | Stricter, as `lost_persons_mail_waits_under_a_stand_in_name`: nobody else may get it. |
| `ka3_persons_mail_is_shown_to_nobody` | Likewise | Stricter: the owner may not get it. It fails on 9ca07a8. |
| `kl53_lost_end_of_the_log_is_not_noticed` | A half-open node lists a partial inbox. | It also takes `partial` in place of 503, and adds that all must come back. It fails on 9ca07a8. |
| `new_data_disk_keeps_the_service_from_starting` | The service takes the disk over. | **Weaker for a start by hand,** which must relay but need not reach `delivered`, since no second disk can hold the letter. The service must deliver. The original fails on 0c78beb7 too. |

## The upgrade

- **Stores.** Each of the six releases made a town with unread, acknowledged and waiting mail, and keys. All came back whole. Each of the six then refused each upgraded folder, and changed no file.
- **Revocations.** On 0c78beb7 a node revoked a token, a person, her old link, a reader, a forward, a bulletin, a right, an invitation, a conversation and a friend's name, with a roll call open. It was upgraded in eleven orders, with a lost disk, an older image or a restore at or after the upgrade, beside old or new friends. Nothing came back, and the roll call got all its answers. After a disk that is lost at the upgrade itself, the conversations need Start once more, as they did on 0c78beb7.
- **Towns under load.** The storm's clients and checker ran on 17 towns of 6 to 16 nodes, one of them from 9ca07a8, with people, readers, couriers, forwards and roll calls. Nodes were upgraded one by one, and often lost power as they started. Old nodes stayed as relays, keepers, inside hamlets, at either end of serial radios and on a shared channel. Of about 23,000 accepted messages, none was lost, doubled or reordered. The checker did report these:

| Report | Cause |
|---|---|
| One `unknown` | The destination and its friend lost disks 4 s apart. |
| Late mail and slow calls in one town | It was offered several times what its radios carry. Towns that were all old or all new did the same. |
| Slow calls in seven towns, and seven late outcomes in one of them | They ran beside the scripts, at a load of 250. Later towns had none. |
| `waiting_for: history`, and a closed node in one calm | That checker was older than the word, and the last upgrade fell in the calm. |

- **Programs.** The short tests of 0c78beb7's `cmd/voltmesh` ran against the new program: 139 passed, and 18 failed: on the store's files, on changes that the changelog or the known issues list, and one because a conversation now lists each outcome just after its message. The long ones were not run. Either version's commands work with the other's node. The Go client had lost one name, `ForUpgrade`, which is back.

## The repeat

All 428 scripts were played again on 03fd2672, 48 at a time. 402 held, and six more once `ntfy` was on the path. Nineteen of the other twenty are in the tables above.

The last was `shared_radio_channel`, where five nodes share 5.5 kbit/s. It then failed 6 of 6 times, and as often on 9332d905, with 2 to 7 of its 16 texts on time. Version 0.6 held 6 of 6 times.
**It is a regression, and it is open.** The script offers its first texts once all five nodes say `settled`. They now all do so for a moment at about 25 s, just as each has become a landmark. Their books then fill the channel for most of a minute.
In the simulator, texts that are offered 12 s after the start are about as late in both versions, and those offered after 75 s are on time in both. So the status is early, and the mail is no slower.

Single nodes showed that moment before. It began to come at all five together with 0b1577f5 or bf7abae3, which changed what a first start writes.
Two fixes failed, and neither was kept. Having a landmark wait for its records on a crowded channel failed 6 of 6 times, and doing so in any small network 7 of 8.
A new landmark most likely counts its book as full because it has yet to hear of the others. The next thing to try is to wait until the book lists its own friends.
