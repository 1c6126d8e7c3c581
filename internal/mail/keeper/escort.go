package keeper

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/stream"
)

// A letter leaves once a friend has synced the note of its era. The friend on its way need not tell the owner first: it
// holds the letter's request, and sends that on itself. What it holds ends with the session, so no letter leaves after a
// later boot has been told that its note is not here.

// An owner has no more requests waiting, and none is longer.
const (
	mostEscorted    = 16
	longestEscorted = 2 * stream.Fragment
)

func (c *session) hold(m Message) {
	if len(c.escorted) < mostEscorted {
		c.escorted = append(c.escorted, m)
	}
}

// release sends on the requests whose notes are synced.
func (k *Keeper) release(now time.Duration, s *shelf) {
	c := s.session
	c.escorted = slices.DeleteFunc(c.escorted, func(m Message) bool {
		synced := m.After <= c.reported()
		if synced && k.escorts != nil {
			k.escorts.Escort(now, s.owner, m.Sealed)
		}
		return synced
	})
	if len(c.escorted) == 0 {
		c.escorted = nil
	}
}
