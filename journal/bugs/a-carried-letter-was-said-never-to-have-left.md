# A letter that couriers had was said never to have left

- **Found by** `storm_suite_rig.py --seed 8811`: 28 letters in two of ten towns. No release had it.
- **Showed as** `never_left` on an unconfirmed letter to a flooded node, even beside the names of its couriers. Removing a conversation and withdrawing an invitation also go by that field.
- **Cause.** Since 871486d1 a pouch for a half-open era leaves its letters unbound, and the field went only by that.
- **Fix.** It also goes by the stored note that a courier may have the letter.
- **Test.** `TestALetterThatACourierHadIsNotSaidNeverToHaveLeft`.
- **Left in that record.** One delivered letter to a role became `unknown` when its sender drowned with both copies, which is the limit "The last copy". The page still called it delivered, and the export named no member. The rig flags both, and was not changed.
