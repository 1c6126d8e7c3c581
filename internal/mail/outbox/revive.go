package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A revival has the letters to a role that were in doubt as the outbox opened. They wait in the role's own queue as outrun ones do.
// Once every member has refused all of them, they go on under new numbers, ahead of later mail.
//
// A new number would let a letter arrive after a later one. So it stays outrun if a later one may have reached a member, and waits
// for its deadline, a cancel or a repeat of its key. New mail does pass it while a member is off, as that is when a role is needed.
type revival struct {
	letters   []*message    // that may yet go, by place
	asked     int           // so many of the first are settled or barred
	stalledAt time.Duration // when a member first answered a poll since one last ended, or 0
}

// revivalPatience is how long new mail waits for the other members, once one has answered.
const revivalPatience = 5 * time.Second

// passUpTo gives up the letters up to that place.
func (h *hunt) passUpTo(place mark.Mark) {
	r := &h.revival
	for len(r.letters) > 0 && !place.Less(h.o.lineup.placeOf(r.letters[0])) {
		r.letters, r.asked = r.letters[1:], max(0, r.asked-1)
	}
}

// yieldTo takes a replayed letter that is not in doubt. It has passed the earlier ones if it is with a member. If it is not, it goes
// after all those in doubt, so none of them may be later.
func (h *hunt) yieldTo(m *message) {
	r, lineup := &h.revival, &h.o.lineup
	if m.address().member() != "" {
		h.passUpTo(lineup.placeOf(m))
	} else if len(r.letters) > 0 && lineup.placeOf(m).Less(lineup.placeOf(r.letters[len(r.letters)-1])) {
		*r = revival{}
	}
}

// nextRevived returns the first letter in doubt, if that may be handed to a member now.
func (h *hunt) nextRevived() *message {
	r := &h.revival
	for r.asked < len(r.letters) && (r.letters[r.asked].final != nil || r.letters[r.asked].posting != doubted) {
		r.asked++
	}
	if len(r.letters) == 0 || r.asked < len(r.letters) {
		return nil
	}
	names, _ := h.polled()
	for ; len(r.letters) > 0; r.letters, r.asked = r.letters[1:], r.asked-1 {
		m := r.letters[0]
		tookLater := func(name identity.Name) bool { return m.number.Less(h.o.roles.lasts[name]) }
		if m.pending() && m.posting == barred && !slices.ContainsFunc(names, tookLater) {
			return m
		}
	}
	return nil
}

// advanceRevival lets later letters pass if a member keeps them waiting.
func (h *hunt) advanceRevival(now time.Duration) (next time.Duration) {
	r := &h.revival
	if len(r.letters) == 0 || r.asked == len(r.letters) {
		return wire.Never
	}
	if r.stalledAt == 0 && slices.ContainsFunc(h.polls, (*poll).anyAnswered) {
		r.stalledAt = now
	}
	if later := h.firstWaiting(); r.stalledAt == 0 || later == nil || later.posting != free {
		return wire.Never
	}
	if due := r.stalledAt + revivalPatience; now < due {
		return due
	}
	*r = revival{}
	return wire.Never
}

// givesNewPlace reports whether a repeat of its key may put an outrun letter behind all others. One that may yet go keeps its place.
func (s *switchboard) givesNewPlace(m *message) bool {
	if m.posting < doubted {
		return true
	}
	if slices.Contains(s.hunt(m.role).revival.letters, m) {
		return false
	}
	if m.posting == barred {
		m.posting = free
	} else {
		m.posting = astray
	}
	return true
}

// mayPassLostLetter is for a revived letter whose member has lost history since the poll, and with it any sign of a later one.
func (s *switchboard) mayPassLostLetter(now time.Duration, m *message) bool {
	return m.role != "" && m.pending() && m.to.era != mark.FirstTerm(0) && !s.o.doubts.orphan(now, m).Since.None()
}

// mayMoveTo reports whether a letter is to a role, and could still go to that name.
func (s *switchboard) mayMoveTo(member *destination, m *message) bool {
	h := s.find(m.role)
	return h != nil && m.movable() && slices.Contains(h.members(), member.name)
}
