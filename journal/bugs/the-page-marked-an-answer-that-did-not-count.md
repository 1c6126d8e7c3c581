# The page marked an answer that the tally did not count

**Found by** a tester, with `page_marks_an_answer_that_a_later_one_replaced`. "Need help" was marked under a roll call whose tally had no answer.

**Cause.** The page guessed that a repeat belongs to the nearest earlier question with the same words. A home cannot know that: a first question lacks its alert's id.

**Fix.** An answer is marked under its own question, and under repeats that reply to the same alert. An answer that differs, and may be of the same roll call, takes a mark away.

**Cost.** An answer to a repeat is no longer marked under the first question, nor the other way round.

**Test.** `questions.test.js`. Two of its checks demanded the guess, and now give each question's mark.

**Not taken.** Keeping the guess where only one first question has those words. That can be yesterday's, if today's never came.

**What the fix broke.** A tester (a model) found that an answer to a repeat took the mark from a question with other words: `answer_to_another_question_takes_a_mark_away`. The page took such a pair to be in doubt, but a roll call has one text and one set of choices. It now says so, and `questions.test.js` checks that.
