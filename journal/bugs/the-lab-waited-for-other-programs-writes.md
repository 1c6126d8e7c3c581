# The lab waited for other programs' writes

- **Found by** two full runs of the tests on a machine that was also compiling.
- **How it showed.** `TestRejoining` failed, as its lab was ready 3 to 16 s after the agreed start.
- **Cause,** by reading. A lab with a journal synced the whole file system before it started its nodes, so it waited for every other program's writes.
- **Fix.** It syncs only its own files.
- **Test.** `TestRejoining`, unchanged. No test fills the page cache on purpose.
- **A wrong guess.** The first failure was put down to a busy machine, and left.
