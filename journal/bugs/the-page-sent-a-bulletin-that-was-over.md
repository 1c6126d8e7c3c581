# The page said that it had sent a bulletin that was over

- **Found by** a tester: `page_says_it_sent_a_bulletin_that_ended`.
- **How it showed.** A send got no answer, but went out. Hours later the same text from that tab was confirmed, and no node showed it.
- **Cause.** The page kept the key of an unanswered send for ever.
- **Fix.** If a repeat names a bulletin that is no longer in force, the page sends a new one.
- **Test.** "a warning whose answer was lost goes out anew once it is over, and only then", in a browser.
- **Cost.** One more call for a repeat.
