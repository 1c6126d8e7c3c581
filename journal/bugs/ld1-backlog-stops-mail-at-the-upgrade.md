# LD1: at the upgrade, a backlog stops all mail

**Found by** a tester of the fix to [CD2](cd2-repeat-confirmed-with-no-copy.md), which caused it. (B6, T5)

**How it showed.** A node on 843aa44 had accepted 2.4 MB while it was cut off. After its upgrade an urgent letter took 168 s at 128 kbit/s, and 4.5 s before that fix.

**Cause.** Only what is noted as confirmed alone may be copied behind new mail, and earlier releases made no such note.

**Fix.** The first start takes all of such a store to be confirmed, and writes that down.

**Cost.** CD2 is left for a call that the upgrade itself cuts off, behind copies that take over 5 s. Its repeat says `copies: 1`.

**Test.** `TestAllOfAnEarlierReleasesLogCountsAsConfirmedAlone` failed before. The tester's script holds, with 4.5 s.
