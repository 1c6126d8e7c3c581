# A wrong data/ carried one node's mail back to its owner (OB2)

**Found by** the tester `t3-operator`, with `upgrade_wrong_disk_carries_mail_to_its_owner.py`. The clinic was started on a home's `data/` of e73af8b, and refused it.
Given it back, the home listed the clinic's mail, and sent the clinic's letter under its own name.

**Cause.** The new store is built before the old one is judged, and the clinic fetched its own log into it. Since F5's fix, nothing in it was named until the mail had opened.

**Fix.** A built store names its builder. Another node sets it aside and builds its own, or refuses it if there is no old store to build from.

**Tests.** `TestAnEarlyStoreTakesNoMailFromANodeThatHadItByMistake`, and the script. **Cost.** One inode. What is set aside takes room until it is deleted.
