package outbox

import "harborline.example/voltmesh/internal/mail/mark"

// HasOutcome reports whether the outcome of that letter is known. It can be asked before Open.
func (h Hatch) HasOutcome(number mark.Mark) bool { return h.o.ledger.finals.of(number) >= 0 }
