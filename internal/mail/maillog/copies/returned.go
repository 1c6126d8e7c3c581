package copies

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A friend that was given up may come back with the last copy of something. Only a catch-up can keep that, and it waits
// for every friend. The owner has chosen not to wait for those copies, so they are fetched only when that is no wait.

// putsOff reports whether the node leaves a mark at a friend for now.
func (g *Guard) putsOff(holder identity.Name, m mark.Mark) bool {
	return g.state.Term.Waives(holder, m) && g.wouldWait(holder)
}

func (g *Guard) wouldWait(holder identity.Name) bool {
	f := g.roster.friend(holder)
	return f != nil && f.respite.until != 0 || g.roster.lacksAnother(holder)
}

// notePutOff takes whether a friend has some such mark. It then drops nothing, so the owner should know.
func (g *Guard) notePutOff(f *friend, some bool) {
	if some && !f.putOff {
		when := "once all other friends are connected or removed"
		if f.respite.until != 0 {
			when = "within " + f.respite.length.String() + ", if all other friends are connected"
		}
		g.host.Say(string(f.name) + " was given up, and still has mail that this node lacks; the node catches up again " + when)
	}
	f.putOff = some
}

// lacksAnother reports whether a catch-up would wait for some other friend than this.
func (r *roster) lacksAnother(than identity.Name) bool {
	return slices.ContainsFunc(r.friends, func(f *friend) bool {
		return f.name != than && !f.dropped && (!f.met || r.answering&f.bit == 0)
	})
}

// takeUp asks a friend again for what was put off, once that is no wait. It returns when to look again.
func (g *Guard) takeUp(now time.Duration, f *friend) (next time.Duration) {
	next = f.respite.advance(now, f, g.phase == open)
	if f.putOff && g.phase == open && !g.wouldWait(f.name) {
		f.putOff = false
		g.friends.renew(now, f)
	}
	return next
}

// Each further respite of a friend is so many times as long.
const firstRespite, respiteGrowth, longestRespite = 5 * time.Minute, 12, 7 * 24 * time.Hour

// A respite follows the giving up of a friend that was still sending, or its rest would close the node again at once.
// It ends early if the friend returns. A link that flaps can end only the first.
type respite struct {
	length time.Duration
	until  time.Duration // 0 once it is over, and Never until the log opens
	life   uint32        // the friend's, as it began
	linked bool          // likewise
}

func (r *respite) begin(f *friend) {
	*r = respite{min(max(r.length*respiteGrowth, firstRespite), longestRespite), wire.Never, f.life, f.up}
}

func (r *respite) advance(now time.Duration, f *friend, open bool) (end time.Duration) {
	if now >= r.until || f.life != r.life || r.linked && !f.up && r.length == firstRespite {
		r.until = 0
	} else if open {
		r.until = min(r.until, now+r.length)
	}
	return cmp.Or(r.until, wire.Never)
}
