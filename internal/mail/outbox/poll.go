package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A poll asks every member of a role, and every former one, about a letter in the role's own queue. One member is enough to
// show that the letter has arrived, but it takes all to show that it has not. It is then free, or expired if it has failed.
// One that has failed while it was free has never left, so one member's refusal is enough, as it is for a letter that is handed.
type poll struct {
	letter  *message
	failed  bool // as the poll began
	ballots []ballot
}

// A ballot is one member's part. Its bar stops the tries so far, and lets a later one pass: see [letter.Item.Bar]. So the end of a
// message needs a refusal of its own, or a sender that has lost the outcome would deliver what it had called expired.
type ballot struct {
	bar    *Query
	end    *Query // a cancel if the letter has failed; otherwise it asks whether the member has had one
	answer barAnswer
}

type barAnswer byte

const (
	unanswered barAnswer = iota
	hasBarred
	takenUncopied // it must be asked again
	mayHaveHad
	hasTaken
)

// So many pending letters of a role are polled at a time, and so many failed ones.
const mostPolls = 16

// polled are the names that may have had a letter to the role. It also reports whether revoked ones may have, which cannot be asked.
func (h *hunt) polled() (names []identity.Name, someRevoked bool) {
	role, _ := h.o.Self.Notices.Role(h.role)
	names = slices.DeleteFunc(append(role.Members, role.Former...), func(name identity.Name) bool { return name == h.o.name || name == h.role })
	return slices.DeleteFunc(slices.Clone(names), h.o.Self.Notices.Revoked), slices.ContainsFunc(names, h.o.Self.Notices.Revoked)
}

// advancePolls ends those that have their answers or ask the wrong question, and begins others.
func (h *hunt) advancePolls(now time.Duration) {
	o, q := h.o, h.o.queueOf(h.role)
	if len(h.polls) == 0 && (q == nil || q.empty() && q.outrun.letters == 0) {
		return
	}
	names, someRevoked := h.polled()
	h.polls = slices.DeleteFunc(h.polls, func(p *poll) bool {
		if !p.outdated(names) && !p.conclude(now, h, someRevoked) {
			return false
		}
		h.revival.keptAt = nil
		for _, b := range p.ballots {
			o.withdrawAll(b.bar, b.end)
		}
		return true
	})
	if _, known := o.Self.Notices.Role(h.role); q == nil || !known || !o.HasNotices(now) {
		return
	}
	for _, letters := range [...]*chain{&q.open, &q.outrun, &q.cancelled, &q.unheard} {
		for m, n := letters.first, 0; m != nil && n < mostPolls && o.log.Room(maillog.Small, 0); m, n = m.after, n+1 {
			if m.posting == tied && !slices.Contains(h.members(), h.only[m]) {
				m.posting = astray
			}
			needed := m.role != "" && (m.posting.needsPoll() || !m.pending())
			if needed && !slices.ContainsFunc(h.polls, func(p *poll) bool { return p.letter == m }) {
				h.polls = append(h.polls, newPoll(now, o, m, names))
			}
		}
	}
}

func newPoll(now time.Duration, o *Outbox, m *message, names []identity.Name) *poll {
	p := &poll{letter: m, failed: !m.pending(), ballots: make([]ballot, len(names))}
	delete(o.roles.hunt(m.role).only, m)
	if m.posting != doubted && m.posting != free {
		m.posting = astray
	}
	// The bar is above all the numbers that the letter has had, and does not cover the other query.
	bar, end := o.log.Append(now, m.encodePosting()).Mark, o.log.Append(now, m.encodePosting()).Mark
	ask := func(to identity.Name, number mark.Mark) *Query {
		query := o.askPromptly(now, to, number)
		query.message.tag, query.message.fingerprint = m.tag, m.fingerprint
		return query
	}
	var earlier *letter.Fingerprint
	if !p.failed {
		earlier = o.earlierFingerprint(m)
	}
	for i, name := range names {
		b := &p.ballots[i]
		b.bar, b.end = ask(name, bar), ask(name, end)
		b.bar.message.bar, b.bar.message.accepted, b.bar.Since = true, m.accepted, m.place()
		if b.bar.Heard = func(_ time.Duration, barred bool) { b.hear(m, barred) }; p.failed {
			b.end.message.lapse = &event{}
		} else {
			b.end.message.peek, b.end.message.fingerprint = true, earlier
		}
	}
	return p
}

// outdated also goes for a poll whose cancel later mail has passed, so that the member has noted nothing.
func (p *poll) outdated(names []identity.Name) bool {
	return p.letter.final != nil || p.failed == p.letter.pending() || !slices.EqualFunc(p.ballots, names, func(b ballot, name identity.Name) bool {
		return b.bar.To == name && !(p.failed && b.end.verdict == letter.Forgotten)
	})
}

// hear takes a member's latest answer. If the letter may have left, only a member that has never lost history can rule it out.
func (b *ballot) hear(m *message, barred bool) {
	switch {
	case m.unsettled == nil, b.answer == hasTaken:
	case b.bar.verdict == letter.Taken:
		b.answer = hasTaken
	case b.bar.verdict == letter.Uncopied:
		b.answer = takenUncopied
	case barred && b.answer <= hasBarred && m.receipt.None() && (!m.left || b.bar.message.to.era == mark.FirstTerm(0)):
		b.answer = hasBarred
	default:
		b.answer = mayHaveHad
	}
}

// ended reports whether the member has refused the message for good.
func (b ballot) ended() bool {
	return b.end.verdict == letter.Refused || b.end.verdict == letter.Stopped
}

func (b ballot) inDoubt() bool { return b.answer == mayHaveHad || b.end.verdict == letter.Unknown }

// tookALookalike is for a member that has given its bar. What it took from v0.7 may be a first try, or a letter to another of its roles.
func (b ballot) tookALookalike() bool {
	return b.end.verdict == letter.Taken || b.end.verdict == letter.Uncopied
}

// soleDoubter returns the one member that cannot rule out a first try from older keys, as v0.6 cannot, if all the others have.
// The letter can go to that one as it would by its name, since a member knows a repeat by its content. That is so only if
// v0.7 would have written the same.
func (p *poll) soleDoubter(h *hunt) identity.Name {
	m, i := p.letter, slices.IndexFunc(p.ballots, ballot.inDoubt)
	if i < 0 || p.failed || m.posting != astray || m.left || m.fingerprint == nil || m.trailer != m.trailer.WithoutRoleKey() ||
		!slices.Contains(h.members(), p.ballots[i].bar.To) ||
		slices.ContainsFunc(p.ballots[i+1:], ballot.inDoubt) || slices.ContainsFunc(p.ballots, ballot.tookALookalike) {
		return ""
	}
	return p.ballots[i].bar.To
}

// complete takes whether the letter has failed.
func (b ballot) complete(failed bool) bool {
	switch b.end.verdict {
	case 0, letter.OtherEra, letter.Stopped:
		return false
	case letter.Missing:
		return !failed && (b.answer == hasBarred || b.answer == mayHaveHad)
	}
	return b.answer == hasBarred || b.answer == mayHaveHad
}

// refusedUnsent reports whether a letter that has failed and never left needs no further answers. A first member that is revoked
// would have had it, and refuses nothing, so nobody waits for the others then.
func (p *poll) refusedUnsent(h *hunt) bool {
	role, _ := h.o.Self.Notices.Role(h.role)
	refused := func(b ballot) bool { return b.answer == hasBarred && b.end.verdict == letter.Refused }
	inReach := func(b ballot) bool { return !b.end.message.to.queue.path.Silent() }
	return p.failed && p.letter.posting == free && (len(h.roll.letters) == 0 && slices.ContainsFunc(p.ballots, refused) ||
		len(role.Members) > 0 && h.o.Self.Notices.Revoked(role.Members[0]) && !slices.ContainsFunc(p.ballots, inReach))
}

// conclude reports whether the answers were enough.
func (p *poll) conclude(now time.Duration, h *hunt, someRevoked bool) bool {
	o, m := h.o, p.letter
	some := func(such func(ballot) bool) bool { return slices.ContainsFunc(p.ballots, such) }
	switch taker := slices.IndexFunc(p.ballots, func(b ballot) bool { return b.answer == hasTaken }); {
	case !o.log.Room(maillog.Small, 0):
		return false
	case taker >= 0:
		by := p.ballots[taker].bar.message.to
		h.revival.pass(by.name, mark.Min(m.place(), by.last.Mark)) // what it took may be a first try, from long before that place
		p.settle(now, o, letter.Taken, by)
	case !p.failed && some(ballot.ended): // it repeats a message that had failed
		o.timetable.lapse(now, m)
	case p.refusedUnsent(h):
		p.settle(now, o, letter.Refused, m.to)
	case some(func(b ballot) bool { return !b.complete(p.failed) }):
		return false
	case p.soleDoubter(h) != "":
		if h.only == nil {
			h.only = map[*message]identity.Name{}
		}
		m.posting, h.only[m] = tied, p.soleDoubter(h)
	case some(ballot.inDoubt), some(ballot.tookALookalike), m.left && someRevoked:
		for _, b := range p.ballots {
			h.revival.pass(b.bar.To, m.place())
		}
		p.settle(now, o, letter.Unknown, m.to)
	case p.failed:
		p.settle(now, o, letter.Refused, m.to)
	case m.posting == doubted:
		m.posting, m.bound, m.left, m.presumed = barred, false, false, false
		m.chain.remove(m) // so that the first of the chain are those to ask about
		m.chain.push(m)
	default:
		m.posting, m.bound, m.left, m.presumed = free, false, false, false
	}
	return true
}

// settle files the letter under the name that its outcome is to have.
func (p *poll) settle(now time.Duration, o *Outbox, verdict letter.Verdict, under *destination) {
	m := p.letter
	o.settlement.finish(now, m, verdict)
	m.to.letters = slices.DeleteFunc(m.to.letters, func(number mark.Mark) bool { return number == m.number })
	m.to.messages--
	m.to = under
	m.to.messages++
	o.settlement.insure(now, m)
}

// askPromptly sends a query that a client is waiting for.
func (o *Outbox) askPromptly(now time.Duration, to identity.Name, number mark.Mark) *Query {
	query := &Query{To: to, Number: number}
	query.Heard = func(time.Duration, bool) { o.roles.hear(query.message.to) }
	Door{o}.Ask(now, query)
	q := query.message.to.queue
	q.prompt = true
	q.tryAgain(now)
	return query
}

func (o *Outbox) withdrawAll(queries ...*Query) {
	for _, query := range queries {
		Door{o}.Withdraw(query)
	}
}
