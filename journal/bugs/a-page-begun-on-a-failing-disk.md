# A page that was begun on a failing disk lost what it showed

- **Found by** the search's `apps`: seeds 3500000833, 3500000942 and 3500001473.
- **Showed as** a line that was on the page, and was gone with no gap after a power cut and a program's acknowledgement.
- **Cause.** `Book.Begin` took effect in memory at once. The power cut took its row, so the next boot kept no conversations and freed the mail.
- **Fix.** The book holds mail from the call on, but says `kept` and shows lines only once that row is confirmed.
- **Test.** `TestAPageShowsNothingUntilItsBeginningIsStored`. The three seeds pass.
- **Cost.** A page that is first opened while the disk fails shows the welcome, with the senders of urgent mail, until the disk is mended. `voltmesh inbox` still lists the mail.
