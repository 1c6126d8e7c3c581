package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/wire"
)

// A hunt finds the member that takes a role's letters. They begin with the first, and so cost no more than other mail while
// that answers. Once it has been silent for a moment, they go to the first of the others that has answered a probe.
//
// The letters that can still move are all with one member, and move in one batch. So they keep their order at every member,
// wherever a crash cuts the log. They are a portion at most, and the rest wait behind them in the role's own queue.
type hunt struct {
	o    *Outbox
	role identity.Name

	member identity.Name // or "" before any letter is with one
	handed []*message    // the free letters that are with it

	probes   []*Query
	silentAt time.Duration // since when the member has taken no mail, or 0
	movedAt  time.Duration
	moves    int // since a letter last left

	roll    rollCall
	polls   []*poll
	revival revival
}

const (
	// A member that has missed an answer gets this long for the next. Each move doubles it, so that letters come to rest
	// where all ways are slow or lossy.
	memberPatience = time.Second
	mostDoublings  = 6
)

// members are those that a letter can go to, in their order.
func (h *hunt) members() []identity.Name {
	role, _ := h.o.Self.Notices.Role(h.role)
	return slices.DeleteFunc(role.Members, func(name identity.Name) bool { return name == h.o.name || h.o.Self.Notices.Revoked(name) })
}

func (h *hunt) over() bool {
	q := h.o.queueOf(h.role)
	return len(h.handed)+len(h.probes)+len(h.polls)+len(h.roll.letters) == 0 && (q == nil || q.empty() && q.outrun.letters == 0)
}

// firstWaiting is the next letter in the role's own queue, or nil.
func (h *hunt) firstWaiting() *message {
	if q := h.o.queueOf(h.role); q != nil {
		return q.open.first
	}
	return nil
}

// nextToHand is nil if the next letter must wait for a poll.
func (h *hunt) nextToHand() *message {
	if m := h.nextRevived(); len(h.revival.letters) > 0 {
		return m
	}
	if m := h.firstWaiting(); m != nil && m.role != "" && m.posting == free {
		return m
	}
	return nil
}

// room is how much more the member may be handed.
func (h *hunt) room() portion {
	left := wholePortion
	for _, m := range h.handed {
		left = left.less(m)
	}
	return left
}

// firstStop is the name in whose queue a new letter that is free belongs.
func (h *hunt) firstStop() identity.Name {
	members := h.members()
	switch h.dropGone(); {
	case len(members) == 0 || h.firstWaiting() != nil || len(h.revival.letters) > 0 || h.room().usedUp():
		return h.role
	case len(h.handed) > 0:
		return h.member
	}
	return members[0]
}

func (h *hunt) add(m *message) {
	member := m.address().member()
	if member == "" {
		return
	}
	if member != h.member && len(h.handed) > 0 && !m.movable() { // it stayed behind as those moved
		return
	}
	if member != h.member {
		h.member, h.handed, h.silentAt = member, nil, 0
	}
	h.handed = append(h.handed, m)
	h.dropGone()
}

func (m *message) movable() bool {
	return m.pending() && !m.left && !m.stopped && m.posting == free && m.standing == inPlace && !m.reachedOnAnImage()
}

// reachedOnAnImage reports whether a letter that has not left may be among those that its member has taken: see rollcall.go.
func (m *message) reachedOnAnImage() bool {
	return !m.to.last.Less(m.number) && m.to.last.Term == m.number.Term
}

// dropGone lets go of the letters that can move no more. Those before one that has left stay too, or they could come back behind it.
func (h *hunt) dropGone() {
	for i, m := range slices.Backward(h.handed) {
		if m.final != nil || m.left || m.posting == tied || m.reachedOnAnImage() {
			h.handed, h.moves = h.handed[i+1:], 0
			break
		}
	}
	h.handed = slices.DeleteFunc(h.handed, func(m *message) bool { return !m.movable() })
}

func (h *hunt) advance(now time.Duration) (next time.Duration) {
	h.advancePolls(now)
	next = h.advanceRevival(now)
	h.dropGone()
	members := h.members()
	h.handOut(now, members)
	if ends, calling := h.advanceRoll(now); calling {
		return min(next, ends)
	}
	return min(next, h.seek(now, members))
}

// seek moves the handed letters if another member would serve them better.
func (h *hunt) seek(now time.Duration, members []identity.Name) (next time.Duration) {
	if len(h.handed) == 0 {
		h.silentAt = 0
		h.endProbes()
		return wire.Never
	}
	rank := slices.Index(members, h.member)
	from, others := h.movedAt, members[:max(rank, 0)] // an earlier member that is back gets its place again
	if rank >= 0 && takesMail(h.o.queueOf(h.member)) {
		h.silentAt = 0
	} else {
		if h.silentAt == 0 {
			h.silentAt = now
		}
		from, others = h.silentAt, slices.DeleteFunc(members, func(name identity.Name) bool { return name == h.member })
	}
	h.probe(now, others, h.handed[0], maillog.Small)
	if due := from + h.patience(); now < due {
		return due
	}
	if i := slices.IndexFunc(h.probes, func(p *Query) bool { return p.answered && takesMail(p.message.to.queue) }); i >= 0 {
		h.move(now, h.probes[i].To)
	}
	if q := h.o.queueOf(h.member); h.holdsBack(now, q) && h.silentAt != 0 {
		return h.silentAt + 2*h.patience()
	} else if q.lacksRoom() {
		h.o.queues.Hasten(q, now)
	}
	return wire.Never
}

func (h *hunt) patience() time.Duration { return memberPatience << min(h.moves, mostDoublings) }

// holdsBack reports whether no letter may leave yet for a member that has no room, since it would have to stay there. If the others
// are no better, one goes all the same, as it may fit.
func (h *hunt) holdsBack(now time.Duration, q *queue) bool {
	return q.lacksRoom() && len(h.handed) > 0 && q.to.name == h.member && (h.silentAt == 0 || now < h.silentAt+2*h.patience())
}

func takesMail(q *queue) bool { return !q.path.Silent() && !q.lacksRoom() && !q.claimant.waits() }

func (q *queue) lacksRoom() bool { return q.full || q.noSpace }

// probe has just those members asked for an answer, in that order. It writes a note on that letter.
func (h *hunt) probe(now time.Duration, members []identity.Name, m *message, need maillog.Need) {
	if slices.EqualFunc(h.probes, members, func(p *Query, name identity.Name) bool { return p.To == name }) {
		return
	}
	if h.endProbes(); len(members) == 0 || !h.o.log.Room(need, 0) {
		return
	}
	number := h.o.log.Append(now, m.encodePosting()).Mark // a query needs a number that no letter has
	for _, name := range members {
		h.probes = append(h.probes, h.o.askPromptly(now, name, number))
	}
}

func (h *hunt) endProbes() {
	h.o.withdrawAll(h.probes...)
	h.probes = nil
}

// move takes the handed letters to another member, unless the disk has no room to write them again.
func (h *hunt) move(now time.Duration, to identity.Name) {
	o, size := h.o, 0
	bodies := make([][]byte, len(h.handed))
	for i, m := range h.handed {
		if bodies[i], size = o.body(m), size+m.cost; len(bodies[i])+len(m.trailer) != m.size { // the store has broken
			return
		}
	}
	if !o.log.Room(maillog.Small, size) || o.stopping {
		return
	}
	h.endProbes()
	for _, m := range h.handed {
		o.unbind(now, m)
	}
	for i, m := range h.handed {
		if i > 0 {
			o.log.Join()
		}
		h.hand(now, m, bodies[i], to)
	}
	h.member, h.silentAt, h.movedAt, h.moves = to, 0, now, h.moves+1
}

// handOut fills the member's portion from the role's own queue.
func (h *hunt) handOut(now time.Duration, members []identity.Name) {
	o, m := h.o, h.nextToHand()
	if m == nil || len(members) == 0 || o.stopping {
		return
	}
	if len(h.handed) == 0 && !slices.Contains(members, h.member) {
		h.member = members[0]
	}
	// The first may use the reserve, as nothing else frees their room.
	for left, need := h.room(), maillog.Small; m != nil && !left.usedUp(); m = h.nextToHand() {
		if len(h.handed) > 0 {
			need = maillog.Ordinary
		}
		if !o.log.Room(need, m.cost) {
			return
		}
		body := o.body(m)
		if len(body)+len(m.trailer) != m.size { // the store has broken
			return
		}
		h.hand(now, m, body, h.member)
		h.handed, left = append(h.handed, m), left.less(m)
	}
}

// hand writes a letter again, for a member. The record that it had is then an earlier twin.
func (h *hunt) hand(now time.Duration, m *message, body []byte, to identity.Name) {
	o, was := h.o, m.number
	o.lineup.places[m] = m.place()
	o.dequeue(now, m)
	m.to, m.trailer, m.posting = o.destination(to), m.trailer.WithRole(h.role), free
	m.number, m.size, m.era = none, len(body)+len(m.trailer), o.earliestEra(m.to)
	o.queue(m.to).prompt = true
	o.number(now, m, body, nil)
	o.repeatPurge(now, was, body)
	m.to.queue.tryAgain(now)
}
