# A key counted as new after its sender's keys were replaced (F70)

**Found by** a tester, with `repeated_key_arrives_twice_after_new_keys`.

**Cause.** A message's id is a hash under the node's secret key, and the destination knew a repeat only by that id. The new machine shares no secret with the old one.

**Fix.** A keyed letter's trailer ends in a hash of its key, made with no secret. Earlier releases skip that. Beside each id, the destination keeps a likeness: a hash of the sender's name and of the content that it really took.
A letter with the likeness of one from older keys is taken with no entry, so it is `delivered`. If the first try is unread and has no copy, the repeat is `unknown` instead.
A thief can forestall a later letter only by delivering that very letter.

**Tests.** `TestARepeatIsKnownAfterItsSenderHasNewKeys`, `TestAnAlertIsKnownAfterItsSenderHasNewKeys` and `TestARepeatByNewKeysIsNotDeliveredWhileOneDiskHasTheFirstTry`. The models have no keys and no contents, and were not changed.

**Cost.** A keyed letter is 13 bytes longer on a link. Each remembered id takes 4 more bytes of memory and 7 of disk, so a catch-up with 100,000 each way fetches 4.9 MB. `TestTheLast100000AreRememberedInLittleMemory` allows those 7 bytes, and its bound on memory is unchanged.
A letter from a name that has had new keys is compared with each id. A destination can check a guess at a key.

**What it leaves.** The repeat has another id, as the 202 cannot wait for the destination. So a repeat that fails before its body arrives is `expired`.
Both ends must have run this release at the first try.

**Not taken.**

- An id with no secret. A thief could send other content under the id of a message that the owner will send later. Every id would also change at the upgrade.
- Giving each destination the secret, so that it can work out old ids. That costs no bytes for each id, but has the same thief.
- A second table with an index, which does not fit the bound on memory.

## That fix hid a call for help

**Found by** a tester, with `roll_call_after_new_keys_counts_no_answer`. The repeated roll call was `delivered`, but the home had only the first question, whose id the new keys cannot check.

**Fix.** A question has no likeness, so it is asked again, as on 9ca07a8. Homes that had answered must be asked anyway, since their answers went with the old machine.

**Cost.** A home sees both questions, and only its answer to the newer one counts.

**Not taken.** Counting any reply to an unknown id. A late "Safe" for an earlier drill would then count for the storm.

## A repeat that fails is called expired (open)

**Found by** a tester, with `repeat_by_new_keys_is_called_expired`. A cancel has only the new tag, and a likeness needs the whole letter.

**Tried, and undone.** With 373bcc8e, a sender with new keys called every refused keyed letter of its first 7 days `unknown`. Both cases of the script then held.
But that made fresh mail `unknown` in plain use, even alerts that had been given no key, as a new tester showed. It also widened what `unknown` means, and left later repeats and long alerts wrong.

Two other fixes were weighed by reading, and not built.

- `unknown` whenever older keys wrote here. Rows do not name their sender, and last very long, so each later keyed cancel would be `unknown`.
- The cancel carries the hash of the key. A lapsed letter's record drops its trailer, so the sender must store that hash anew, and pouches must carry it. The destination needs it in each row. Three of the likeness's seven bytes would make 1 in 170 such cancels `unknown` at 100,000 rows, and weaken the likeness against a thief. A further field costs memory for each id, and is the one to try.
