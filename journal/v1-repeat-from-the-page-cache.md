# A repeated offer is accepted from the page cache, and lost (V1)

**How it showed.** On real processes, with the only friend off, a write to ext4's journal failed and the disk went read-only. The offer got `result_unknown`.
Its repeat under the same key got 202. After a reboot the node knew no such id, and nothing arrived. 843aa44 does the same.

**Cause.** The write cannot be taken back, so the store is opened again, and reads the record from the page cache. The sync that should make it last (`secure`) fails,
but a read-only disk does not stop a start. The log then calls all that it has read Durable, and a repeat is answered with no write.

**Test.** `TestARepeatIsNotAcceptedOnARecordThatWasNeverSynced` is expected to fail.
