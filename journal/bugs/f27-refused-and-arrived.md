# F27: a message that was called "never taken", or refused, arrived

**Found by** the tester `clients`, with `unsay_says_not_taken_and_it_arrives` and `go_client_calls_a_taken_message_refused`.

| Cause | Fix | Tests that failed without it |
|---|---|---|
| A cancel by key found nothing and noted nothing, while the offer was still in a socket or held by the outbox. | It waits for the offers under way, looks again, and then shuts that offer out. Memory is enough, as a restart breaks every connection. | `TestAnOfferThatComesAfterItsCancelIsRefused`, `TestACancelWaitsForAnOfferThatIsHeld` |
| net/http repeats a request that has `Idempotency-Key`, and the client returned the repeat's refusal. | The header goes in lower case, which net/http does not look for. Clearing `GetBody` would not cover an empty body. | `TestAnOfferIsNeverRepeatedUnasked` |
| A proxy's 502, and 500 `internal`, became a `*client.Error`. | Only an answer with the node's code, and no 500, is one. | `TestOnlyTheNodesRefusalIsAnError` |

**Cost.** A Go program no longer gets a `*client.Error` for 500 `internal`, and a keyed send on a connection that has just died returns an error. While a cancel waits for a held offer, other sends from the page wait too. Both scripts hold.
