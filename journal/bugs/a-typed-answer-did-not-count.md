# A typed answer did not count, and the page said that it did

- **Found by** a tester: `page_shows_an_answer_that_does_not_count`.
- **How it showed.** A wide digit was marked as the node's answer, and the tally kept the one before. A Turkish word, or a curly apostrophe, went as plain mail.
- **Cause.** The page matched choices by the browser's collation, and the tally by case folding. The page sent the text as typed.
- **Fix.** The page sends the choice itself. It marks a sent answer by the tally's rule.
- **Test.** "a choice that is typed under the question counts", in a browser.
- **Cost.** A typed answer is shown in the choice's own spelling.
