package link

import "time"

// Redial has the links that wait to dial again do so now, as far as their budgets allow.
func (s *Set) Redial(now time.Duration) {
	for l := range s.All() {
		if l.session == nil && l.handshake.redialAt > now {
			l.handshake.redialAt = now
			l.wake()
		}
	}
}
