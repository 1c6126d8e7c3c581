# K11: a restored node called a letter expired that it had shown

- **Cause.** A friend that was added after the backup, while all others were off, is on no list but its own. If it is off at the restore, the catch-up hears every friend that it knows of, and kept its era. A cancel then got a refusal, though that friend had the entry.
- **Two histories.** There is such a friend, or there is none. The backup and all friends in reach are the same.
- **Fix.** A restore is always in doubt, so it begins a new era. Mail that waited for the node still arrives, since it had not left. Only letters that had left and have no verdict are `unknown`.
- **Cost.** At most 21 more `unknown` among 54,400 letters in 500 seeds aimed at friends (simulator), which restore all the time.
- **Not taken.** To wait for every member of the network would never end. To refuse a new friend's copies until an old one has the list stops the mail of a node whose only friend has died.
- **Tests.** `TestALetterToARestoredNodeIsNotCalledExpiredWhileANewerFriendIsAway`, and `without/restore-in-doubt` in the model.
