# A revoked forward still got bulletins, and kept all mail

**Found by** two testers (models): `revoked_forward_still_gets_bulletins` and `revoked_forward_keeps_all_mail`.

**How it showed.** A restore brought a deleted forward back. The status said that it sent nothing, but it posted each bulletin, and no acknowledgement freed anything.

**Cause.** Only the reading of mail asked whether it was revoked.

**Fix.** The reading of bulletins and the list of holders ask too.

**Test.** The two scripts, in `TestFixedBugs`.

**What is left.** Until a restored node has heard a friend it cannot know, and bulletins do not wait for that.
