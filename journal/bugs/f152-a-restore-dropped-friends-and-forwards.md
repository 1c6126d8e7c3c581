# A restore dropped friends and forwards, and a backup killed a router (F152)

**Found by** the testers of upgrades and of a storm season. Each row has its script, but the first has `TestABackupFitsASmallRouter`.

| Showed as | Cause | Fix |
|---|---|---|
| The page's backup killed a router. | scrypt took 32 MiB. | [It takes 4](../lean-backups.md). |
| A friend whose name had ever been removed stayed out. | The backup had only the names. | The friend's row and the backup both count removals. A restore gives the folder the backup's counts, so a second restore works too. |
| A friend with new keys stayed out. | Its old card was refused. | It is listed by that card, as before the loss, unless the name is revoked. |
| A newer forward was gone with no word. | Only the settings knew it. | The log has the forwards' names, and the status names a lost one. Their passwords stay out of the log. |
| No backup while `data/` failed. | Its note needed the log. | The folder keeps the note meanwhile. A closed node gives one only to `api.token`, as it cannot tell whether another token is revoked. |

**Rejected.** Raising the folder's count to the row's would end open invitations, which read the same count. So after a restore from a backup that is older than a removal, the row counts anew, and a later restore from a newer backup leaves that friend out and logs so.
