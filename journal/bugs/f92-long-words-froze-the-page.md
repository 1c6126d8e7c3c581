# Long words froze the page (F92)

**Found by** a tester, with `long_words_freeze_the_page`.

**Cause.** The browser laid out up to 100 whole texts, and shapes a long word anew for each line.

**Fix.** A text shows its first 4,000 letters or 200 lines until more is asked for, and words are laid out in pieces of 200.

**Test.** `questions.test.js`.

**Cost.** A longer text takes a tap to be read.
