# A trim took cancels and names whose mail was yet to come back

- **Found by** the tester u1, on real processes.
- **How it showed.** A node lost its disk and gave up friends, which later returned. A letter and an alert that had been cancelled were sent. In another case an alert lost 2,816 of its 9,000 names.
- **Cause.** The first catch-up brought the cancels without their mail, or the names without their alert. Trims took those for dead. The second catch-up fetched only what the first had not. [Notes had the same bug](a-trim-took-half-of-a-note.md).
- **Fix.** Trims carry such records as they are, if their other part is of an earlier era (`maillog/remnants.go`). That covers a letter's cancel, an alert's names, and the notes of its end. Notes use the same rule, `Log.MayTurnUp`. No format changes. The model was not changed.
- **Turned down.** A first version kept only an alert's cancel and end. By reading, a forgotten alert would then come back as cancelled, and displace a later one with its id. Keeping letters' lapses too would fill the room with those of forgotten letters.
- **Cost.** Nothing tells that the other part will never come, so these records stay for good, and later catch-ups fetch them. The outbox and the alerts each keep at most a 32nd of the disk, and at most 4 MiB.
- **Not done.** Past that room, the largest and oldest still go. Without a bound they could fill a small disk for good, and a true fix needs a catch-up that can fetch a record twice. `TestALongListOnASmallDiskWaitsForAFriendThatWasGivenUp` is expected to fail.
  The note that prolongs an alert is not kept, as its time depends on its batch. Only an earlier loss writes one.
- **Tests.** `internal/mail/alerts/remnants_test.go`, and the scripts `cancelled_mail_is_sent_when_given_up_friends_return` and `alert_loses_names_though_a_given_up_friend_returns`.
