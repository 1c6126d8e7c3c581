package mailbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/state"
)

// Authors tell whose a letter is, from the tray in its id. That is random in the id of the node's own keyed letter, so a
// tray that is neither present nor removed counts as the node's.
type Authors struct {
	people        People
	present, left map[mail.Tray]bool
}

// Authors lists all people, so one should serve a whole call. It has nobody while the mail is closed, when no letter shows either.
func (p People) Authors(now time.Duration) *Authors {
	all, _ := p.present(now)
	c, _ := p.census(now)
	a := &Authors{p, map[mail.Tray]bool{}, c.noted}
	for _, t := range all {
		a.present[t.Tray] = true
	}
	return a
}

// Present reports whether a person has that tray.
func (a *Authors) Present(tray mail.Tray) bool { return a.present[tray] }

// Removed reports whether one had it.
func (a *Authors) Removed(tray mail.Tray) bool {
	return !a.present[tray] && (a.left[tray] || a.people.hasTombstone(tray))
}

// hasTombstone is false for someone whom v0.6 removed. Only her name's row tells of that.
func (p People) hasTombstone(tray mail.Tray) bool {
	return p.box.state != nil && p.box.state.HidesOwner(tray, state.Beginning)
}

// mayHaveHeld reports whether a tray may be that of someone who had a name before. The row lists only the latest of those.
func (p People) mayHaveHeld(t tenancy, tray mail.Tray) bool {
	return tray.Personal() && tray != t.Tray && (slices.Contains(t.left, tray) || len(t.left) >= mostLeft && p.hasTombstone(tray))
}
