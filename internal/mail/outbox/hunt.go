package outbox

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A hunt finds the member that takes a role's letters. A letter belongs to the role until it leaves, and waits in the role's own queue.
// It is handed to a member's queue only for as long as it takes to ask that member and to leave, and is taken back if it cannot.
// So it holds up no mail to that member's own name, and follows each change of the role.
//
// A new letter that has none ahead of it is handed to the first member as it is written, unless something speaks against that. So
// it costs no more than other mail. Otherwise all members are probed, and the first that can store it gets it.
//
// The letters that are handed are all with one member, and move in one batch. So they keep their order at every member,
// wherever a crash cuts the log. They are a portion at most.
type hunt struct {
	o    *Outbox
	role identity.Name

	member identity.Name // the last that was handed a free letter, or ""
	handed []*message    // the free letters that are with it
	tied   []*message    // those that were handed to the only member that they can go to, and have yet to leave

	probes   []*Query
	silentAt time.Duration // since when the next letter has waited for members that hesitate, or 0
	movedAt  time.Duration
	moves    int // since a letter last left

	roll     rollCall
	recalled []stand
	polls    []*poll
	only     map[*message]identity.Name // the member of each letter that a poll has tied
	revival  revival
}

const (
	// A member that has missed an answer gets this long for the next. Each move doubles it, so that letters come to rest
	// where all ways are slow or lossy.
	memberPatience = time.Second
	mostDoublings  = 6
)

func (h *hunt) members() []identity.Name { return h.o.roles.members(h.role) }

func (h *hunt) over() bool {
	q := h.o.queueOf(h.role)
	return len(h.handed)+len(h.tied)+len(h.probes)+len(h.polls)+len(h.roll.letters) == 0 && (q == nil || q.empty() && q.outrun.letters == 0 || h.leavesToNode(q))
}

// leavesToNode reports whether the role's name is a node's too, and none of the letters that wait for it was taken for the role's.
func (h *hunt) leavesToNode(q *queue) bool {
	forRole := func(m *message) bool { return m.to == q.to && m.role != "" && m.unsettled != nil && m.final == nil }
	return h.o.roles.isNode(h.role) && !slices.ContainsFunc(h.o.lineup.unsettled, forRole)
}

// firstWaiting is the next letter in the role's own queue, or nil.
func (h *hunt) firstWaiting() *message {
	if q := h.o.queueOf(h.role); q != nil {
		return q.open.first
	}
	return nil
}

// nextByPlace returns the letter that another goes ahead of in a role's own queue, or nil. One that is taken back has a new number.
func (q *queue) nextByPlace(m *message) (next *message) {
	if last := q.open.last; last != nil && m.place().Less(last.place()) {
		for next = q.open.first; next.place().Less(m.place()); {
			next = next.after
		}
	}
	return next
}

// inTurn returns the letters that may go next: one that was in doubt, and one that was not. See revive.go.
func (h *hunt) inTurn() (letters []*message) {
	revived, m := h.nextRevived(), h.firstWaiting()
	if revived != nil && (m == nil || revived.place().Less(m.place())) {
		letters = append(letters, revived)
	}
	if m != nil && m.role != "" && m.posting <= tied {
		letters = append(letters, m)
	}
	return letters
}

// wantOf counts a letter as urgent if it would keep one that is from the same portion.
func (h *hunt) wantOf(m *message) want {
	w := want{size: m.size}
	if q := m.to.queue; m.to.name != h.role {
		w.urgent = !q.urgentTo.Less(m.number)
	} else if !q.urgentTo.None() {
		for left := wholePortion; m != nil && !w.urgent && !left.usedUp(); m, left = m.after, left.less(m) {
			w.urgent = m.urgent
		}
	}
	return w
}

// room is how much more may be handed to members.
func (h *hunt) room() portion {
	left := wholePortion
	for _, letters := range [...][]*message{h.handed, h.tied} {
		for _, m := range letters {
			left = left.less(m)
		}
	}
	return left
}

// firstStop is the name in whose queue a new letter that is free belongs.
func (h *hunt) firstStop(now time.Duration, offer *mail.Offer) identity.Name {
	members := h.members()
	if h.dropGone(); len(members) == 0 || h.firstWaiting() != nil || len(h.revival.letters) > 0 || h.room().usedUp() ||
		len(h.roll.letters) > 0 || mayRepeat(offer) && h.needsRoll() {
		return h.role
	}
	to := members[0]
	if len(h.handed) > 0 {
		to = h.member
	}
	if !slices.Contains(members, to) || !h.o.queueOf(to).takes(now, want{offer.Size(), offer.Urgent}) {
		return h.role
	}
	return to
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
func (m *message) reachedOnAnImage() bool { return m.to.reached(m.number) }

func (d *destination) reached(number mark.Mark) bool {
	return !d.last.Less(number) && d.last.Term == number.Term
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
	h.tied = slices.DeleteFunc(h.tied, func(m *message) bool { return !m.pending() || m.left || m.standing != inPlace })
}

func (h *hunt) advance(now time.Duration) (next time.Duration) {
	h.advancePolls(now)
	h.dropGone()
	if ends, calling := h.advanceRoll(now); calling {
		if h.holdsUpOthers() {
			h.move(now, h.role)
		}
		return ends
	}
	members := h.members()
	if len(h.handed) > 0 {
		if next = h.seek(now, members); len(h.handed) > 0 {
			return min(next, h.handOut(now, members))
		}
	}
	if next = h.handOut(now, members); len(h.handed) > 0 {
		return min(next, h.seek(now, members))
	}
	return next
}

// holdsUpOthers reports whether other mail to the member waits behind a handed letter.
func (h *hunt) holdsUpOthers() bool {
	return slices.ContainsFunc(h.handed, func(m *message) bool { return m.after != nil && m.after.role != h.role })
}

// dismiss takes the handed letters back from one that is no member any more.
func (h *hunt) dismiss(now time.Duration) {
	if h.dropGone(); len(h.handed) > 0 && !slices.Contains(h.members(), h.member) {
		h.move(now, h.role)
	}
}

// seek moves the handed letters if their member does not take them, or an earlier one is back.
func (h *hunt) seek(now time.Duration, members []identity.Name) (next time.Duration) {
	q, w, rank := h.o.queueOf(h.member), h.wantOf(h.handed[0]), slices.Index(members, h.member)
	to, due, others := h.member, h.movedAt+h.patience(), members[:max(rank, 0)]
	if rank >= 0 && q.takes(now, w) {
		h.silentAt = 0
	} else {
		h.silentAt = cmp.Or(h.silentAt, now)
		to, due, others = h.role, h.silentAt+h.patience(), members
		if !q.hasRoomFor(w) && h.moves == 0 {
			due = now
		}
	}
	if len(h.revival.letters) == 0 { // those may need any member
		members = others
	}
	if h.probe(now, members, h.handed[0], maillog.Small); now < due {
		return due
	}
	serves := func(p *Query) bool {
		return p.answered && slices.Contains(others, p.To) && p.message.to.queue.takes(now, w) && !h.spoils(h.handed[0], p.To)
	}
	if i := slices.IndexFunc(h.probes, serves); i >= 0 {
		to = h.probes[i].To
	}
	if to != h.member {
		h.move(now, to)
	}
	return wire.Never
}

func (h *hunt) patience() time.Duration { return memberPatience << min(h.moves, mostDoublings) }

// lets reports whether a letter that has not left may do so now, for the member that it is with.
func (h *hunt) lets(now time.Duration, m *message) bool {
	q := m.to.queue
	if len(h.handed) == 0 || m.number.Less(h.handed[0].number) || !m.movable() { // it can go to no other
		return true
	}
	return q.hasRoomFor(h.wantOf(m)) && !q.owesVerdict(now)
}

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
		p := h.o.askPromptly(now, name, number)
		p.message.probe, h.probes = true, append(h.probes, p)
	}
}

func (h *hunt) endProbes() {
	h.o.withdrawAll(h.probes...)
	h.probes = nil
}

// move takes the handed letters to another member or back to the role, unless the disk has no room to write them again.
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
	for _, m := range h.handed {
		o.unbind(now, m)
		h.recall(m)
	}
	for i, m := range h.handed {
		if i > 0 {
			o.log.Join()
		}
		h.hand(now, m, bodies[i], to, free)
	}
	if h.movedAt, h.moves = now, h.moves+1; to == h.role {
		h.member, h.handed = "", nil
		return
	}
	h.endProbes()
	h.member, h.silentAt = to, 0
}

// handOut hands the members letters from the role's own queue, and returns when it may have more to do.
func (h *hunt) handOut(now time.Duration, members []identity.Name) (next time.Duration) {
	o := h.o
	// The first may use the reserve, as nothing else frees their room.
	for left, need := h.room(), maillog.Small; !left.usedUp() && !o.stopping; {
		m, to, next := h.nextToHand(now, members)
		if len(h.handed)+len(h.tied) > 0 {
			need = maillog.Ordinary
		}
		if m == nil || !o.log.Room(need, m.cost) {
			return next
		}
		body := o.body(m)
		if len(body)+len(m.trailer) != m.size { // the store has broken
			break
		}
		if left = left.less(m); h.mustStay(m) {
			h.hand(now, m, body, to, tied)
			h.tied = append(h.tied, m)
			h.revival.pass(to, m.place())
			continue
		}
		if h.hand(now, m, body, to, free); len(h.handed) == 0 {
			h.member, h.silentAt, h.movedAt = to, 0, now
		}
		h.handed = append(h.handed, m)
	}
	return wire.Never
}

// nextToHand returns a letter and its member, or else when to look again.
func (h *hunt) nextToHand(now time.Duration, members []identity.Name) (_ *message, to identity.Name, next time.Duration) {
	letters, next := h.inTurn(), wire.Never
	if len(h.handed) == 0 && (len(letters) == 0 || len(members) == 0) {
		h.endProbes()
		h.silentAt = 0
	}
	for _, m := range letters {
		to, at := h.choose(now, m, members)
		if to != "" {
			return m, to, wire.Never
		}
		next = min(next, at)
	}
	return nil, "", next
}

// choose returns the member for a letter in turn, or else when to look again.
func (h *hunt) choose(now time.Duration, m *message, members []identity.Name) (to identity.Name, next time.Duration) {
	w, next := h.wantOf(m), wire.Never
	serves := func(q *queue) bool {
		at := h.passesAt(now, m, q.to.name, q.takes(now, w))
		if now < at {
			next = min(next, at)
		}
		return at <= now
	}
	q, stays := h.o.queueOf(h.member), h.mustStay(m)
	switch {
	case stays && len(h.handed) > 0 && h.handed[0].place().Less(m.place()): // they could move in behind it
		return "", next
	case stays:
	case q != nil && slices.Contains(members, h.member) && (len(h.handed) > 0 || q.path.JustAcked(now)) && serves(q):
		return h.member, next
	case len(h.handed) > 0:
		return "", next
	}
	h.probe(now, members, m, maillog.Small)
	var hesitant, kept bool // some earlier member is
	for _, p := range h.probes {
		switch q := p.message.to.queue; {
		case !h.mayGoTo(m, p.To), p.answered && !q.hasRoomFor(w):
		case !p.answered && !q.hesitates(now): // its answer is not yet late
			return "", next
		case !serves(q):
			hesitant, kept, h.silentAt = true, kept || q.takes(now, w), cmp.Or(h.silentAt, now)
		case kept && h.spoils(m, p.To):
		case hesitant && !stays && now < h.silentAt+memberPatience:
			return "", min(next, h.silentAt+memberPatience)
		default:
			return p.To, next
		}
	}
	return "", next
}

// hand writes a letter again, for a member or the role's own queue. The record that it had is then an earlier twin.
func (h *hunt) hand(now time.Duration, m *message, body []byte, to identity.Name, p posting) {
	o, was := h.o, m.number
	o.lineup.places[m] = m.place()
	o.dequeue(now, m)
	delete(h.only, m)
	m.to, m.trailer, m.posting = o.destination(to), m.trailer.WithRole(h.role), p
	m.number, m.size, m.era = none, len(body)+len(m.trailer), o.earliestEra(m.to)
	o.queue(m.to).prompt = true
	o.number(now, m, body, nil)
	if o.repeatPurge(now, was, body); to != h.role {
		m.to.queue.tryAgain(now)
	}
}
