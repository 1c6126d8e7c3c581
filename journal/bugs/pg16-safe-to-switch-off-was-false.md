# "Safe to switch off" was false (PG16)

**Found by** the tester of the page, in Chromium on real nodes. Another message was not carried.

**Cause.** The words went by one message.

**Fix.** They go by the whole outbox, and name the time left. A settled message keeps no record of its wish for couriers, so the browser notes each that it sees, and "Send again" repeats it. A browser that never saw it says to ask again.

**Test.** `couriers.test.js`.

## The outbox was not all of the mail

**Found by** a tester, with `page_says_switch_off_while_a_persons_mail_waits`. The list leaves out people's mail and an alert's unsent names, and the page reads only 4,096 rows.

**Fix.** The page says "Safe" only if its list has as many messages as the status counts, and no alert has an unsent name. Otherwise it says that other messages may still need the node.

**Cost.** A person's page never says "Safe", nor the owner's while a person's mail is unsettled, even if that is carried. One more call for each refresh while mail has couriers.

**Test.** `couriers.test.js`, where the unsent name is mocked. The 4,096 rows have no test.

## The command left out unsent names too

**Found by** reading. `voltmesh outbox` now names the alerts that have some, and says to keep the node on.

**Test.** `TestTheOwnersOutboxSaysThatPeoplesMailWaits`.
