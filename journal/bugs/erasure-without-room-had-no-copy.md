# An erasure on a full disk was never copied

**Found by** a tester (a model): `erasure_without_room_is_never_copied`, with the node's disk full or its friend's.

**How it showed.** Room came back, the status said `covered`, and after one lost disk all five erased letters were on the page.

**Cause.** An erasure's note needed as much room as any other, here and at a friend. The erasure went on without it, and nothing wrote it later.

**Fix.** Such a note may take the last of the room, as an acknowledgement may, and asks no friend, so `covered` is false until it has its copy. If the log can take nothing at all, the note waits in a file beside the conversations, and is tried each second. An erasure that cannot save that file is not confirmed.

**Test.** `TestALastingNoteIsWrittenOnFullDisks` and `TestAnErasureGetsItsNoteOnceThereIsRoom`.

**What is left.** `covered` does not know of that file.
