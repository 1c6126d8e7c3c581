# X8: A blank key in a batch was no key

**Found by** a tester who read the fixes to alerts and the page, on real processes.

**Cause.** The key was trimmed of spaces, and what was left counted as none.

**Fix.** It gets 400.

**Test.** `TestARequestIsReadWhollyOrRefused`, which failed without the fix.
