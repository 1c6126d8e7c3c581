# A person's dead reader could not be seen or removed

**Found by** a tester (a model): `deleted_forward_of_a_person_shuts_her_inbox`.

**How it showed.** After her forward was deleted, her inbox filled and her mail expired.

**Cause.** `reader remove` had no `--person`, and the status knew only the node's own readers.

**Fix.** It has the flag, and `reader_stuck` names the holder once her inbox is nearly full.

**Test.** `TestAReaderThatFillsAPersonsInboxIsNamedAndCanBeRemoved`.

**Cost and what is left.** The warning looks at 8 people. `reader list` has no `--person`.
