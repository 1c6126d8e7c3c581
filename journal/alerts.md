# An alert to a whole town, and what counts as read

## The problem

On 245135b a loop of `send --urgent` reached 130 of 192 homes. A node may send 128 urgent pieces at once and then 2 a second, so the
other 62 got 429. A list of 2,000 needs 936 s whatever sends it. That is longer than a phone keeps a page awake.

## Options

Only the third was built. The others were ruled out on paper.

| Who paces | Why not, or why |
|---|---|
| The command and the page, each by itself | Two mechanisms, and the page's stops when the phone sleeps. |
| The outbox, with one letter for many names | It changes the log, the wire and the promises for something that a client can do. |
| A client inside the node (`internal/alert`) | One mechanism for both. It outlives the command and the page, and mail is unchanged. |

The alert is synced once, before its first offer. Each offer's idempotency key comes from the alert's key, the body and the name, so
progress need not be saved for safety, and is saved only every 30 s. After the deadline, a name with no saved id is looked up by its key
before it is called not sent, since its offer may have been taken just before a crash.

Against a pretend mailbox with the real allowance, in virtual time, 1,999 of 2,000 names were accepted within 950 s through nine
restarts, each once. The last was one that the mailbox always refused.

On 193 real processes of the lab, in one run with no faults, an urgent alert reached each of the other 192 once in 33.7 s. The allowance
alone needs 32 s. An ordinary one for 5,000 names that do not exist was accepted in 2.9 s.

A refused name goes to the back of the round, so a full inbox holds up nobody. The cost is that past the first 128 the order is not the list's.

## When a second run is the same alert

A key made from the text alone would swallow tomorrow's "boil water" without a word. A fresh key at each run would repeat an interrupted one.
So the command keeps a random key in `data/` until it has run through, and a second run takes that up if it is there.

## What counts as read

Each browser used to keep the newest message that it had shown. That marked "chest pain" as read above ten follow-ups, and signing out
forgot it all. The node already knew which messages had been on a screen, since it drops no others, so that is now the only record.
The cost is that a message read on one device is no longer new on another.

A first version followed to the first unread message at each refresh. After an answer had jumped over unread mail, that would have pulled
the reader back every 2 s. It now scrolls only forward, and only when something is added.

The page cannot tell a lost disk from a node that never kept conversations. A note in the browser was tried, and failed on a device that
first opened the page after the catch-up. The first screen now says what a lost disk costs in either case, and counts the mail that still waits.
