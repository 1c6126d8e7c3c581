# F66, KL53: the lost end of a log passes for a torn write

**Found by** a tester, from the manual: `kl53_lost_end_of_the_log_is_not_noticed`. The node opened, hid a delivered letter and answered 404 for an accepted one.

**Cause.** `heads` was not synced after an append, so after a power cut nothing showed that the spoilt records had been synced.

**Fix.** Each append syncs its head, in friends' logs too: a keeper would otherwise call a short copy whole.

**Test.** `TestAnAppendEndsWithItsHeadSynced`. **Cost.** Two syncs for each commit in place of one. The effect on speed was not measured.
