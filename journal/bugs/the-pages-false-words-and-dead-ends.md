# The page's false words and dead ends (W34, W35, W41, W42, W44 to W53)

**Found by** a tester, in Chromium at a phone's size. The tests are in `internal/apps/page/browser`, unless they are Go's.

| Row | Showed as | Cause and fix | Test |
|---|---|---|---|
| W34 | A member's answer stood in another conversation, with nothing to lead there. | The role's letter now links to what its member has written since, and that links back. The page goes by `reply_to`, or else by order. | `roles` |
| W35 | An erasure took a cancelled message that a courier then delivered. | A seen `unconfirmed` counted as an outcome. One that has left now stays. Remove still takes it, so that a name which is gone for good can be cleared, and its question says so. | `TestAnErasureKeepsACancelledMessageThatMayYetArrive` |
| W41 | A role's route was "off, cut off, or spelt otherwise". | The split had no word for a role. It now gives `members`. | `roles` |
| W42 | After a restart, a well-known name was "not found", with Change the name. | The node must look it up again. The page says "no answer" if a conversation shows that the name has had or sent mail. The API's `name` is unchanged, as programs go by it. | `plain` |
| W44 | The log did not tell a cancel from a deadline, or name a member's role. | Two columns are added at the end. A cancel is marked only if the node still knows of it as the outcome is written, or a conversation does. | `TestTheLog...` in `export_test.go` |
| W45 | "2 failed" stood above "Cancelled (2)", and a missing person was `failed (unconfirmed)`. | The count now takes its words from the list, and the command gives only the cause. | `plain` |
| W46 | The route and the bulletin's form were hidden with no word, and the page kept asking for a route. | A line says where they are. | `plain` |
| W47 | A guest's own used link signed her out. | A ticket is sealed, so the browser knew only the link that she last came by. It now asks the node whether a used ticket was for its token, and hides her mail meanwhile. Any other answer signs her out, as before. | `signed-out` |
| W48 | A guest's instruction and the error came last. | They come first. | `signed-out` |
| W49 | Warnings left 30 px for the conversation. | On a low screen the bulletins take less, and the node's name and the second row of buttons give way. | `small` |
| W50 | The health report broke words, and hid its silent rows. | Silent rows are first and marked, and each word is explained. | `cut-off` |
| W51 | A reload with an enlarged photo lost the conversation. | The viewer's step in the history did not name its user, so it was wiped as another's. | `plain` |
| W52 | Four refusals did not name their causes. | Each does. One choice alone is queried and not refused, since "Got it" is a fair question. | `plain`; the bar of 7 days has no test of its own |
| W53 | "About under a minute", and a command's name on a restored phone. | An inexact age is given in seconds, and a node with no friend to ask says so in the page's words. | `plain`, with a wiped disk for the restore |

**Cost.** A byte in the log's line of a cancelled message, and the role's name in that of a member. A guest's phone makes one more call for a link that it does not know.
