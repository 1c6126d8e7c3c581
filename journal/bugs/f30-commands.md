# F30: commands gave up at a restart, a busy API broke the call, and padding forged a row

**Found by** the tester `clients`, with `follow_ends_at_a_restart`, `busy_api_breaks_the_call_instead_of_503` and `padded_message_passes_for_another`.

| Cause | Fix | Test that failed without it |
|---|---|---|
| An answer that was cut short did not count as unanswered, and a command's first call was never repeated. | Every open result is one kind of error. A waiting command outlasts the node once it has reached it. `send --wait` makes up a key if it has none, and a plain `send` says that the result is open. | `TestWaitingCommandsOutlastAnAnswerThatIsCutShort` |
| The 503 was written before the request came, and the connection closed with it unread. | Up to 16 goroutines wait for the request to begin, answer, and let the client close. | `TestOneCallTooManyIsTurnedAway` |
| Only line breaks were indented. | On a terminal, `inbox` wraps and indents before the terminal would. | `TestNoRowOfATerminalPassesForAnotherMessage` |

**Cost.** A message from `send --wait` has a key, which is 16 bytes more. Rows in East Asian and some other scripts wrap early. Output through a pager is not wrapped.
