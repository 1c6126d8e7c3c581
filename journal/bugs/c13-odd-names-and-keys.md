# C13: odd names and keys were taken quietly

**Found by** the tester of the clients.

| Slip | Now | Test that failed without it |
|---|---|---|
| `Unsay` with no name was redirected to a send. | No path is redirected. | `TestNoPathIsRedirected` |
| send.sh to `clinic#2` went to `clinic`. | It refuses that name. | `TestCurlExamples` |
| A blank key, or a key in a batch's header, was ignored, so a repeat doubled. | 400 | `TestAKeyThatWouldNotCountIsRefused` |
| One bad name refused a whole batch. | Only that message gets 400. | `TestASlipInANameOrAKeyIsRefusedAndNoMore` |
| An empty `deadline` meant a day. | 400 | `TestRequests` |

**Cost.** A program that sent an empty header or deadline for "none" must leave it out.

**Not changed.** A header over 16 KiB gets net/http's own 431, which is not JSON.
