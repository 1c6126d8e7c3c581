# Carried mail never arrived, or lost its receipt, around a half-open time (F143, KS5)

**Found by** testers, on real processes, in four ways.

**Cause.**

1. A sender entered a lower era only on a direct answer, so each pouch was for a half-open era that had ended.
2. A half-open sender's pouch named no earlier letter, so the destination waited for one.
3. A half-open sender accepted receipts for letters that it lacked.
4. A letter in a pouch for a half-open era counted as having left, so it could not step aside for a dormant person, and expired.

**Fix.**

1. A receipt that says that the asked era is over ends it.
2. The pouch names all lower terms. A destination on 0.7 does not read that, so it also names the highest number in hand, which is mostly enough.
3. The sender declines such a receipt until it is whole.
4. A half-open era takes no pouch, so such a letter has not left. Outcomes store that an era is half open, for the next boot. A letter that has left all the same, as from 0.7, waits [while it holds up no other mail](a-letter-for-a-dormant-tray-stopped-its-senders-mail.md).

**Tests.** `carried_mail_never_arrives_after_its_destination_was_half_open.py`, `TestAHalfOpenSendersPouchFollowsItsEarlierMail`, `half_open_sender_throws_away_a_couriers_receipt.py` and `carried_letter_for_a_dormant_person_fails_early.py`.

**Cost.** The first still takes two trips. An outcome for a half-open name has 4 bytes more.
