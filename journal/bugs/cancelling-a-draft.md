# Cancelling a message whose offer got no answer

**The problem.** The page keeps a message in the browser until the node has confirmed it. Its "Stop trying" only forgot that draft. If the
node had taken the offer and the answer was lost, the message vanished from the screen and was then delivered. A real cancel needs the id, which
is in the answer that was lost.

| Design | Why it lost |
|---|---|
| Offer it again under its key, and cancel the id that comes back | If the node did not have it, the cancel is what sends it. |
| Look for the key in the conversations | A node that stops between taking the message and entering it has no such entry. |
| Enter an intent before each send | One more sync for each message, and intents that never became messages must be cleared. |
| Work the id out from key, name and body, as the node does for an offer, and cancel that | Chosen. "No such id" then means that it was never taken. |

The first three were only reasoned. A draft that runs out of time in the browser goes the same way, since it is in the same doubt. The browser test
loses the answer of one offer and the request of another, and cancels both.
