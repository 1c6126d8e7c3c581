# An erasure before Start was undone by an old copy

- **Found by** a tester, with `erasure_before_start_is_undone`, which is its test.
- **Cause.** After a lost disk there is no file until Start is pressed, so the erasure's note named no line.
- **Fix.** An erasure first makes the file and restores it, as the removal of one conversation does.
- **Cost.** If the erasure is then refused, conversations are kept as after Start.
