# Later photos kept a text from its courier

**Found by** a tester, with `later_photos_keep_a_text_from_its_courier`. It takes no fault.

**Cause.** A pouch was all or nothing, both in the sender's share and at a courier with a small disk.

**Fix.** The sender seals as many of the first letters as its share has room for. A courier that declines says what size it would take, and is offered such a part. No pouch is cut below what a courier has.

**Tests.** `TestTheLastOfASendersShareGoesToTheFirstLetters` and `TestACourierWithLittleRoomTakesTheFirstLetters`.

**Cost.** Parts that are on offer take under 1 MB of the sender's memory. A courier on 9ca07a8 names no size, and gets no such part.
