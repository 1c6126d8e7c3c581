package mailbox

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/state"
)

// State returns the applications' tables. They are good only for this event, since the log may close.
func (b *Box) State(now time.Duration) (*state.Store, error) {
	if b.wake(); b.state == nil {
		return nil, b.log.Closed(now)
	}
	return b.state, nil
}

// HasState reports whether State would give those tables, or nil.
func (b *Box) HasState(tables *state.Store) bool { return b.state == tables }

// Check returns an invariant that does not hold, which only a bug can cause.
func (b *Box) Check() error {
	if b.state == nil {
		return nil
	}
	return cmp.Or(b.log.Check(), b.state.Check())
}
