# A phone that subscribed missed mail, or got it again (F87)

**Found by** testers, with five scripts: `ntfy_since_id_skips_a_neighbours_letter`, `stream_with_since_drops_mail_that_waited`, `node_with_no_date_rings_no_phone`, `ntfy_poll_says_no_mail_during_a_catch_up` and `stream_repeats_the_other_topic`.

**Cause.** `since` was judged by the time of sending and by the log's order, and neither says what a phone has had. A poll also began its answer before its first read.

**Fix.** The node notes where a subscriber stood in both topics at each notification, and goes on from there. A time passes only what that subscriber was given before it. A poll reads before it answers. A first try shared one bookmark among all phones, which skipped mail for a phone that had got the same notifications in another order. A second let the latest giving move a bookmark, which did the same to phones that share a token. Now the first stands, and a repeat mixes the topics as the first time did.

**Test.** `TestAStreamSkipsNothingThatCameLateAndRepeatsNoTopic`, and the scripts.

**Cost.** The newest 1,024 bookmarks are kept, in memory. Without one, as after a restart, the id's topic goes by the log's order and the other is given whole, once. Phones that share a token share bookmarks.

## With no bookmark, a letter that had been overtaken was still skipped

**Cause.** After a restart, the id stood for all that lay before it in the inbox.

**Fix.** A letter that is given while an earlier one is withheld has its id in lower case. With no bookmark that id matches nothing, so the topic is given whole. It is also given whole if mail that turned up late lies before the id.
Giving it whole after every restart would ring all unread mail each time. Saving bookmarks would cost a write for each notification, and a lost disk would take them.

**Test.** `TestAStreamThatLostItsBookmarkSkipsNothingThatCameLate`, and `restart_makes_a_phone_skip_an_overtaken_letter`.

**Cost.** In those cases the phone gets its unread mail again, and the one letter under another id.

## After the fix, `since` with a time rang old mail again

**Found by** a tester: `since_a_time_rings_all_old_mail`.

**Cause.** The skipping stopped at the first letter with no bookmark, such as one from before the subscription, and all after it were given.

**Fix.** A time goes on from the subscriber's last bookmark before it, and leaves out each notification that was given before it, wherever that lies.

**Test.** `TestATimeRepeatsNothingFromBeforeIt`.
