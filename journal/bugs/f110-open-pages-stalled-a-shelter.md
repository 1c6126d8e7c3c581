# Open pages stalled a shelter, or took it past its memory (F110)

**Found by** a tester, with `open_pages_with_waiting_mail_stall_a_shelter` and `a_bulletin_for_many_open_pages_kills_a_router`.

**Cause.** Each person's `/v1/outbox` built the whole node's outbox under the core's mutex. Each list of bulletins was encoded whole, outside the calls' shared memory.

**Fix.** A person's list is made from her own letters. Bulletins are written one at a time, and a long list claims its memory.

In one run of each script on real processes, 200 idle pages took 17% of a processor and all mail came within 0.4 s, and the bulletin took the node to 42 MiB. The tester had seen over 120 s, and 102 MiB.

The owner's outbox, and a person's outcomes from an old cursor, still read past the others' mail.

**Test.** `TestAPersonsListIsHerPartOfTheWhole`, `TestAListOfBulletinsIsNeverHeldWhole`, and the scripts.
