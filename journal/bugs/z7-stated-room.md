# The stated free space was too little for a large store (Z7)

**Found by** the tester `t-fix-store`, with `upgrade_needs_more_than_the_stated_room.py`. A node with 103 MiB of mail refused to convert it, and said how much it needed.

**Cause.** The check asks for a sixteenth more than the records, and the document left that out.

**Fix.** The document states what is checked. The code is unchanged, so there is no new test, and the script, which gives the old figure, still fails.
