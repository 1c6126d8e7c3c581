# Mail to a role was refused as out of reach

**Found by** a tester, on real processes. It came with [the bound on mail for absent names](../room-on-full-radios.md).

**How it showed.** A home had three photos waiting for a name that was off, in a town with one slow radio. Its letter of 2 kB to a role whose members were on got 429 for two minutes.

**Cause.** The bound takes a name with no known way for absent. An offer to a node is first held for a look-up, and one to a role never is.

**Fix.** The bound leaves roles out.

**Left.** The same tester saw that the count of waiting bytes falls while the letters still wait. Photos 25 s apart were accepted at twice the radio's rate. That stays in the known issue on towns that are cut off.

**Test.** The script `role_is_refused_behind_photos_for_an_absent_name`.
