# X2: Of 30 lists at once, 14 got 404

**Found by** a tester who read the fixes to alerts and the page, on real processes.

**Cause.** A finished alert went as soon as 16 were newer.

**Fix.** It stays for 30 s after it was started or asked for, up to the limit of 256.

**Test.** `TestAnAlertIsNotForgottenWhileItIsFollowed`, which failed without the fix.
