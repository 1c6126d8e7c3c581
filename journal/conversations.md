# Where the page's conversations live

## The problem

A conversation needs both halves, in order, with times. The mailbox has none of that for long: it drops a sent body
once it is settled, frees received mail when a program acknowledges it, and notes no time of arrival. A household opens
the page on a second device, and a clinic may run a program on the same inbox.

## Options

Only the last was built. The others were ruled out on paper, because each loses or hides mail.

| Option | Fails because |
|---|---|
| The browser stores mail and acknowledges it | The first device takes it from the second, and from any program. Clearing the browser loses it. |
| The browser stores what it sent, and the inbox is never acknowledged | A second device sees half of each conversation. A program's acknowledgement makes mail vanish unseen. |
| The node stores what was sent, and the inbox is the other half | A program's acknowledgement still makes mail vanish. There are no times, and no order between the halves. |
| Conversations in the mailbox's store, with copies at the keepers | It would survive a lost disk, but it puts a display's history in the part that keeps the promises, and on the keepers' links. |
| **The node copies both halves to a file of its own** | Chosen. The cost: the sent half goes with a lost disk, and mail is stored twice. |

The file exists only after someone presses Start. Starting at the first visit would have saved a click, but an operator
who looked at a busy node's friends would have left it copying every message for good.

It is lines of JSON and not a second bbolt file: a damaged line costs one entry and shows as a gap, a cursor is an
offset, and nothing stays open or mapped.

## A wrong guess

The first version copied mail only in the background and before each acknowledgement. That leaves a hole. A program
reads a message, the node crashes before the copy, and the new boot hides its inbox until a keeper has answered while it
already takes the program's acknowledgement. It was found by reading `awaitsKeeper`, not by a test. Mail is now copied
before a program can read it, which costs that read a sync on a node that keeps conversations.

## Costs

Real processes on loopback, on four cores of a machine whose load average was 30 to 50. Four nodes of each kind, 10 s
after 20 messages each way:

| | Anonymous KiB | Processor ms a second, idle |
|---|---|---|
| Before the page | 4,040 to 4,500 | 0.065 to 0.077 |
| With the page | 4,224 to 4,440 | 0.059 to 0.072 |
| Keeping conversations | 4,180 to 4,496 | 0.063 to 0.072 |

`BenchmarkWays` with an empty store, three alternating runs of 20. The machine's load moved the figures more than the
change did. Reads are of mail that was already copied, so they do not show the sync.

| 1 KiB | Before | With the page | Keeping conversations |
|---|---|---|---|
| Send, command, ms | 16.7, 19.3, 5.8 | 11.3, 6.5, 5.6 | 21.0, 4.1, 4.0 |
| Send, HTTP | 6.4, 4.5, 1.6 | 3.9, 2.3, 1.7 | 5.0, 1.6, 1.4 |
| Send, Go client | 6.4, 5.8, 1.7 | 2.7, 2.8, 1.7 | 3.0, 1.6, 1.4 |
| Read, command, µs a message | 83, 94, 38 | 81, 50, 46 | 78, 37, 36 |
| Read, HTTP | 18, 25, 9 | 18, 10, 9 | 20, 7, 6 |
| Read, Go client | 29, 28, 15 | 24, 20, 18 | 32, 16, 14 |

## The split of a name

The page's shares could have been worked out from the currents a second time, but the router also prunes weak links,
resists queues and skips doubtful ones, and a copy of that would drift. So `Relay.Shares` routes 200 imaginary bodies and
puts the rotor back. In the simulator the shares are within 0.03 of what the friends then carry.

## Unread mail was dropped

The file was cut to its newer half at 8 MiB, and "Empty the inbox" then freed all that had ever been copied. That destroyed 54 of 111 letters that nobody had seen.

| Option | Verdict |
|---|---|
| Never trim | Any sender fills the disk. |
| Trim as before, and free only what is still in the file | The inbox frees only its front, which is just what was trimmed. |
| Count a conversation as read when it is opened | It shows its last 100 messages, and most of those are off the screen. |
| **The page reports each message that comes into view. Only those are trimmed, and 8 MiB of others stop the copying.** | Chosen. The inbox then pushes back on senders, as it does for any slow reader. |

The book also left the path of acknowledgements. It copies as soon as mail arrives, but a program that frees a message first now keeps it from the page.

A file from 245135b may have lost unread letters that the inbox still holds, and its cursor is past them. So that cursor is ignored, and the inbox is copied again from its start.
A damaged line does the same.
