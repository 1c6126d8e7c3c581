package mail

import "time"

// KeyLife is the least time for which a node remembers an idempotency key after it has dropped the message's outcome.
const KeyLife = 10 * time.Minute

// Gap stands in a list for outcomes that were forgotten before its reader came to them. It has no ID.
var Gap Outcome
