# F73: a damaged copy makes a photo crawl over a thin link

**Found by** a tester: `damaged_copy_makes_a_photo_crawl_over_a_thin_link`.

**Cause.** A keeper that filled in a piece ignored a failed read, unlike its other reads. So each piece went by reference, was dropped, and cost a timeout.

**Fix.** That read reloads the shelf too, and a reload tells the owner. It then sends whole pieces, and copies the batches again.
The photos took 98.2 s, and now take 54.8 s, with the link 99% used (real processes, one run each).

**Test.** `TestDamageThatAnEnclosureMeetsIsToldToTheOwner`.
