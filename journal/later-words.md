# A later word behind an answer

**Problem.** A home tapped Safe, and then wrote "Need help!". The tally said Safe, since it knew only replies that were a choice letter for letter. Four such homes gave "Need help: 0, Safe: 4". Looser matching alone cannot end that: "I need help", or a text with no `reply_to`, matches nothing.

The options were reasoned, and only those in bold were built. Nothing here was timed.

## Knowing that a home has written since

| Design | Why it lost |
|---|---|
| Look in the inbox or the conversations | An acknowledgement or an erasure makes the home safe again. |
| Mark the answer's line when another message comes | After a lost disk the question, the answer and the later message come back in any order, so there may be no line to mark yet. |
| Write only the first message after an answer | A newer answer that is away with a friend can return, and hide a message that was skipped. |
| Keep the start of the text too | It would outlast the message's erasure, and 20 lines of it do not fit a pinned note. |
| **One book for all questions, with the place of each sender's latest message** | |

A home has written since if that place is past its answer's. Both only rise, so lines can be entered in any order, and rival writings join. The first choice of a question is not entered, or a second roll call would put every home of the first in doubt.

A home that had never answered was at first listed only if it replied to the question. A tester (a model) showed that "Need help!" then stayed among the silent, once the office had written again. So a line also has where its message came in the node's log, which is compared with the question's place there. A time would have needed a clock, and a mark in each question's book would have taken up to 16 writes for one message.

**Cost.** While a node remembers a question, or may have lost one, it reads its own mail once more before that is freed, and rewrites one small note for each sender of it. The first count after a start reads the whole inbox.

A wrong guess: that counting could simply fail while the newest mail waits for a friend after a restart. That would have refused acknowledgements of older mail at any node that had once lost a disk. It now fails only if an entry that is being freed is uncounted.

## What the API says

Emptying `answer` would protect programs that know nothing of this, but their counts would drop whenever a home sends routine mail, and the latest choice would be lost. So `answer` and `answers` keep their meaning, and `wrote_since` is new. The command and the page count such a home apart, and not as safe. The CSV empties `answer`, since a spreadsheet is filtered by that column. A program that reads only `answer` in JSON still takes such a home for safe.

## Which texts are a choice

Dropping all punctuation and emoji makes "Safe?", "Safe ❌" and "No, help needed!" reassuring. So the first choice takes only a short list of signs, and only around it. Every other text is listed for someone to read. A wrong guess of any other choice raises an alarm, which is the cheaper mistake.

## The page

What a home in need writes has the red bar only until a day after the roll call's deadline. Nearly every home writes again some day, and a node may remember a roll call for months.
