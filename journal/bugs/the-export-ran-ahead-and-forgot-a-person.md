# The export ran ahead of the API, and forgot whom a failed letter was for

**Found by** a tester's storms on real processes, as leads with no cause (KU17 in part).

## Mail to oneself was `delivered` before the inbox had it

**How it showed.** In four storms, for up to 24 s. Once the checker then took a tally for stale, as it believed the export.

**Cause.** In all five records that were read, only the export had said so. A line is written with its outcome, before any disk has either. The export held such a line back only if the outbox listed its letter, and mail to the node itself is never pending. So a power cut could take back a `delivered`. The same held for any letter that was accepted during an export.

**Fix.** The export leaves out a line while the outbox does not show its outcome.

**Test.** `TestTheLogCallsNoMailToItselfDeliveredBeforeTheInboxHasIt`.

## A row went missing

**How it showed.** An unconfirmed letter to `ana@cape-2` was in two exports. After a restart it was in none.

**Cause.** A trim or an erasure wrote a failed letter again with no fields, and the person is one of them. After a restart the letter was to `cape-2`, and its row said so. The owner had removed that other conversation, which then hid the row.

**Fix.** Such a record keeps its person, and no other field. That costs her name and four bytes, in a form that 0.7 wrote too.

**Test.** `TestALetterThatSettlesAfterARestartStaysInItsWritersLog`.

**Not traced.** In another storm a node on 0.7 lacked two rows, of letters that were delivered 0.3 s before it went down. Their lines were lost, and an earlier erasure hides an outcome that has no line.
