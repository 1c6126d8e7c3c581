# A term with no ends did not survive a round trip

**Found by** `FuzzTerm`. A term that is like an earlier release's is written without the later fields, but the parser kept any that followed. No catch-up makes such a term, since each notes an end.

**Fix.** The parser drops them, by the writer's test. The input is in the fuzzer's corpus.

A search for new decoders with no fuzzer found the two parts of a sealed batch, which now have `FuzzParts`.
The outbox's `FuzzRecord` panicked in its own set-up, whose log had no disk. It now has a real one.
