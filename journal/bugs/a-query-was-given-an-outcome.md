# A query was given an outcome

**Found by** the search: `roles` 2000116, which the long tests play. A role's letter was listed twice as `unknown`, as if it were for a member.

**Cause.** [The fix for a failed plain key](a-failed-plain-key-held-all-mail.md) ended everything among a queue's cancelled letters that might repeat an unseen key. A poll's two queries wait there too, with the letter's tag. No release had this.

**Fix.** Only what the catalog has as a letter is ended. **Test:** that seed. **Cost:** none.
