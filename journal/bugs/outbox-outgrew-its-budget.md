# A full outbox took more than its budget

**Found by** `TestAnOutboxRefusesWhatItsMemoryCannotHold`: 4,285,840 bytes, of 4,194,304.

**Cause.** New fields had moved both of a letter's structs into larger size classes, and a name's two parts took more than its one had.

**Fix.** Small fields share words, and a name that never answered gives its second part back when its queue ends. It takes 4,048,320 bytes.

**Test.** The same.
