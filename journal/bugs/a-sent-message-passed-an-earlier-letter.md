# A conversation listed a sent message before a letter that had come earlier

- **Found by** a tester, on real processes with no fault. A restart turned the two round.
- **Cause.** A sent line enters the feed at once, and a received one when a reader next scans the inbox.
- **Fix.** Each read first sorts the entries that no reader can have had yet. So no cursor changes its meaning.
- **Not chosen.** A new edition for each such pair makes every open page load all its lines again. A scan before each send makes the send wait for the disk.
- **Left.** A page that unread mail has filled lists the waiting letters after what was sent meanwhile, until its next edition.
- **Test.** `TestASentMessageComesAfterALetterThatNoPageHadRead`. **Cost:** one pass over the new entries.
