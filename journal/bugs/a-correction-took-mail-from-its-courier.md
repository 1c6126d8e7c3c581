# A correction took mail from its courier

**Found by** a tester, with `correction_takes_other_mail_from_its_courier`. The sender went off just after a list was corrected, and neither carried letter arrived.

**Cause.** [An earlier fix](a-carried-alert-kept-its-old-deadline.md), ca819958, withdrew the pouch for a later deadline before there was a new one. By reading, `Retime` could do so too.

**Fix.** `Prolonged` withdraws nothing, and the next pouch replaces the old one. Each holder's number is lowered to just before that letter,
so `outbox` names no courier that has only the old deadline. It is not cleared, as a start would then withdraw the pouch.

**Cost.** Later letters to that name also show no courier until the new pouch has crossed. If the sender goes off before that, the old deadline holds.

**Test.** `TestACorrectedListLeavesCouriersTheirPouch`.
