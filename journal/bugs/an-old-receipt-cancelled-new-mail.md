# An old receipt cancelled new mail for a person

**Found** by a new tester at 9ca07a8: `old_receipt_cancels_new_mail_for_a_person`. A letter that was written after she had emptied her inbox ended as `expired`.

**Cause.** A receipt can be days old, yet its word that her inbox is full failed all her waiting letters.

**Fix.** That word counts only from the destination itself. A letter that a later one has passed still fails, by the receipt's last number. It costs nothing.

**Test.** `TestAnOldReceiptCancelsNoNewLetterForAPerson`.
