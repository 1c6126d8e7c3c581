# An old folder withdrew a later invitation

- **Found by** a tester (a model): `old_folder_and_later_words_on_an_invitation`. It came with 8f59476c.
- **How it showed.** An owner invited, copied the folder, withdrew, invited again and put the copy back. The other owner was told that the second invitation was withdrawn.
- **Cause.** The old book learned of the withdrawal and said no again. A receiver applies any no to the invitation that it holds.
- **Fix.** Such an invitation ends with no letter. An acceptance of its word still gets a no.
- **Test.** `TestAnOldBookWithdrawsNoLaterInvitation`.
- **Cost.** If the first no was lost with the disk, the other node lists the invitation until it answers or the time is up.
- **Rejected.** To heed only a no with the right word: the no to that word may have been cancelled for a later letter.
- **Still open.** The old book lacks the second word, so the acceptance arrives as an invitation, which its owner must accept. The script demands a link without that step, and still fails.
