package outbox

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A revival has the letters to a role that were in doubt as the outbox opened. They wait in the role's own queue as outrun ones do.
// Once every member has refused all of them, they go on under new numbers, ahead of later mail.
//
// New mail passes them while a member is off, as that is when a role is needed. But order holds only at each member, so a letter
// can still go to one that no later letter may have reached: a clear one. If there is none, the letter waits for its deadline, a
// cancel or a repeat of its key.
type revival struct {
	letters []*message                      // that may yet go, by place
	asked   int                             // so many of the first are settled or barred
	passed  map[identity.Name]mark.Mark     // the latest place that may have gone to each member
	keptAt  map[identity.Name]time.Duration // since when later mail has been kept from each clear one, while the revival got no further

	idle    []*message // earlier ones, for which none of those members was clear
	idleFor []identity.Name
}

// revivalPatience is how long new mail waits for the other members, before it goes to a clear one.
const revivalPatience = 5 * time.Second

// pass notes that the letter with that place may reach a member.
func (r *revival) pass(member identity.Name, place mark.Mark) {
	if len(r.letters)+len(r.idle) == 0 {
		return
	}
	if r.passed == nil {
		r.passed = map[identity.Name]mark.Mark{}
	}
	r.passed[member] = mark.Max(r.passed[member], place)
}

// leaves takes any letter, as its first piece goes.
func (s *switchboard) leaves(m *message) {
	if h := s.find(m.role); h != nil {
		h.revival.pass(m.to.name, m.place())
	}
}

// isOvertaken reports whether later letters are handed to a member. That is clear again if they are taken back.
func (h *hunt) isOvertaken(m *message) bool {
	return len(h.handed) > 0 && m.place().Less(h.handed[len(h.handed)-1].place())
}

// isClear reports whether no later letter may have reached a member. A lost number has no order with those that a letter got by moving.
func (h *hunt) isClear(m *message, member identity.Name) bool {
	place, last := h.o.lineup.placeOf(m), h.o.roles.lasts[member]
	return !place.Less(h.revival.passed[member]) && !m.number.Less(last) && !(place.Less(last) && h.o.log.Past.Unseen(last))
}

// mayGoTo takes a letter in turn.
func (h *hunt) mayGoTo(m *message, member identity.Name) bool {
	switch m.posting {
	case barred:
		return h.isClear(m, member) && !(member == h.member && h.isOvertaken(m))
	case tied:
		return h.only[m] == member
	}
	return true
}

// mustStay reports whether there is a member that a letter in turn must not move on to.
func (h *hunt) mustStay(m *message) bool {
	if m.posting == free {
		return false
	}
	names, _ := h.polled()
	return m.posting == tied || h.isOvertaken(m) || slices.ContainsFunc(names, func(name identity.Name) bool { return !h.isClear(m, name) })
}

func (m *message) mayBeRevived() bool { return m.pending() && m.posting == barred }

// reviewIdle gives those letters another turn if the role has changed.
func (h *hunt) reviewIdle() {
	if r := &h.revival; len(r.idle) > 0 && !slices.Equal(r.idleFor, h.members()) {
		again := slices.DeleteFunc(r.idle, func(m *message) bool { return !m.mayBeRevived() })
		r.letters, r.asked, r.idle = append(again, r.letters...), r.asked+len(again), nil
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
	members := h.members()
	for ; len(r.letters) > 0; r.letters, r.asked, r.keptAt = r.letters[1:], r.asked-1, nil {
		m := r.letters[0]
		clear := func(name identity.Name) bool { return h.isClear(m, name) }
		switch {
		case !m.mayBeRevived():
		case slices.ContainsFunc(members, clear):
			return m
		default:
			r.idle, r.idleFor = append(r.idle, m), members
		}
	}
	return nil
}

// spoils reports whether a letter would keep one in doubt from that member.
func (h *hunt) spoils(m *message, member identity.Name) bool {
	letters := h.revival.letters
	return len(letters) > 0 && m.posting != barred && h.o.lineup.placeOf(letters[0]).Less(m.place()) && h.isClear(letters[len(letters)-1], member)
}

// passesAt is when a letter in turn may go to a member, as things stand. It takes whether that member would take it.
func (h *hunt) passesAt(now time.Duration, m *message, member identity.Name, takes bool) time.Duration {
	r := &h.revival
	switch {
	case !takes:
		delete(r.keptAt, member)
		return wire.Never
	case !h.spoils(m, member):
		return now
	case r.keptAt == nil:
		r.keptAt = map[identity.Name]time.Duration{}
	}
	r.keptAt[member] = cmp.Or(r.keptAt[member], now)
	return r.keptAt[member] + revivalPatience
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
