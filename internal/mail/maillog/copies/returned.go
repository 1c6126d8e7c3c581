package copies

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A friend that was given up may come back with the last copy of something. Only a catch-up can keep that, and it waits
// for every friend. The owner has chosen not to wait for those copies, so they are fetched only when that is no wait.

// putsOff reports whether the node leaves a mark at a friend for now.
func (g *Guard) putsOff(holder identity.Name, m mark.Mark) bool {
	return g.state.Term.Waives(holder, m) && g.roster.lacksAnother(holder)
}

// lacksAnother reports whether a catch-up would wait for some other friend than this.
func (r *roster) lacksAnother(than identity.Name) bool {
	return slices.ContainsFunc(r.friends, func(f *friend) bool {
		return f.name != than && !f.dropped && (!f.met || r.answering&f.bit == 0)
	})
}

// takeUp asks a friend again for what was put off, once the others are there.
func (g *Guard) takeUp(now time.Duration, f *friend) {
	if f.putOff && g.phase == open && !g.roster.lacksAnother(f.name) {
		f.putOff = false
		g.friends.renew(now, f)
	}
}
