# Steady mail never reached a courier (F101)

**Found** by a tester at 9ca07a8: `steady_mail_never_reaches_a_courier`. After 150 s on 64 kbit/s the courier had nothing.

**Cause.** Each new letter threw the pouch away with its transfer. A pouch was also released only if the whole plan was unchanged, which fails if letters come faster than a round trip. A courier that hands a pouch on had the same fault.

**Fix.** A job whose parcel has only grown old ends its transfer first (`retire`), at the sender and on the shelf. A release checks each of its own letters (`Stands`), and not the plan.

**Not taken.** Keeping the old pouch for all while any transfer runs: the slowest courier would hold up the others.

**Left.** Every pouch crosses whole, so steady mail behind a photo keeps a slow link busy.

**Test.** `TestSteadyMailRestartsNoTransferToACourier`. The script's photo is carried after 32 s.
