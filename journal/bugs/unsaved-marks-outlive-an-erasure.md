# An erased name is written back with a mark of reading

**How it showed.** A lead of the tester t-last, then a unit test. Marks of reading that a full disk did not take wait in memory. After an erasure the next write put them, with
the erased name and ids, into the new file.

**Fix.** An erasure drops them, and so does a rewrite, which has taken them into the lines that stay. It costs nothing.

**Test.** `TestAnErasedNameIsNotWrittenBackWithAnUnsavedMark`.
