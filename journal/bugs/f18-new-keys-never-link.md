# New keys never got a link (F18)

**Found by** the tester `operator`, with `revoked_name_never_links_again.py` and `fresh_backup_lacks_a_friends_new_key.py`.

**Causes.** A notice that came with a dial was dropped unless its name had a link, and a revoked friend has none. And a notice that came by `announce` or gossip
was in no backup, so a restored node behind a NAT dialled its friend's old key for good.

**Fix.** Such a notice is also taken for a revoked name. Backups hold the notices about friends, and the latest 512 others.

**Tests.** `TestARevokedNameThatIsGivenAgainLinks`, `TestABackupHoldsTheNoticesAboutFriendsAndTheLatestOthers`.

**Cost.** A backup grows by about 0.5 KB a notice. Its version stays 1, and 843aa44 skips the new field.
