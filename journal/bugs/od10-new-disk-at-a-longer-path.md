# A new disk at a longer path passed for one that hides data/ (OD10)

**Found by** an operator's tester, on real processes, with `od10_new_disk_at_a_longer_path.py`. The node stayed closed, with false advice. [OC1's fix](oc1-disk-behind-a-link.md) caused it.

**Cause.** Only the lengths of the two mounts' paths were compared.

**Fix.** The new one must lie inside the old. **Test.** `TestANewDiskAtALongerPathHidesNothing`. **Cost.** None.
