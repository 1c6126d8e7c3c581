# A read-only disk forgot a revocation (F10, second part)

**Found by** the tester `guards`, with `read_only_disk_forgets_a_revocation.py`. After a reboot the node linked to the thief again.

**Cause.** Notices were saved only in `data/notices`.

**Fix.** They are saved in the node's folder too, each file whether or not the other can be written, and a start reads both. A save that has failed is tried
again until the node stops, and once more then.

**What is left.** If no disk of the node can be written from the notice to the reboot, it starts with the same bytes as a node that never heard it. It then
learns it again from the first friend that has it.

Asking friends first was looked at. While the disk still takes no writes, the node takes no mail, and sends none until every friend has answered, so it hears the notice first.
`TestANodeThatStillCannotWriteExchangesNoMailWithAKeyWhoseRevocationItLacks` holds that. If the reboot has mended the disk, nothing tells this start from one after a power cut, with the other friends off.
Mail must flow then, so it is the case of [a node that never heard the notice](kb30-mail-before-notices.md).

**Test.** `TestANoticeOutlivesEitherDisk`. **Cost.** A second small file.
