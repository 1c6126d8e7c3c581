package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A poll asks every member of a role, and every former one, to bar a letter in the role's own queue: see [letter.Item.Bar].
// One member is enough to show that the letter has arrived, but it takes all to show that it has not. It is then free, or
// expired if it has failed.
type poll struct {
	letter  *message
	queries []*Query
	answers []pollAnswer // for each of those
}

type pollAnswer byte

const (
	unanswered pollAnswer = iota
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
	names = slices.DeleteFunc(append(role.Members, role.Former...), func(name identity.Name) bool { return name == h.o.name })
	return slices.DeleteFunc(slices.Clone(names), h.o.Self.Notices.Revoked), slices.ContainsFunc(names, h.o.Self.Notices.Revoked)
}

// advancePolls ends those that have their answers or ask the wrong names, and begins others.
func (h *hunt) advancePolls(now time.Duration) {
	o, q := h.o, h.o.queueOf(h.role)
	if len(h.polls) == 0 && (q == nil || q.empty()) {
		return
	}
	names, someRevoked := h.polled()
	h.polls = slices.DeleteFunc(h.polls, func(p *poll) bool {
		current := slices.EqualFunc(p.queries, names, func(query *Query, name identity.Name) bool { return query.To == name })
		over := p.letter.final != nil || !current || p.conclude(now, o, someRevoked)
		if over {
			o.withdrawAll(p.queries)
		}
		return over
	})
	if q == nil || !o.roles.isRole(h.role) || !o.HasNotices(now) {
		return
	}
	for _, letters := range [...]*chain{&q.open, &q.cancelled, &q.unheard} {
		for m, n := letters.first, 0; m != nil && n < mostPolls && o.log.Room(maillog.Small, 0); m, n = m.after, n+1 {
			needed := m.role != "" && (m.posting == astray || !m.pending())
			if needed && !slices.ContainsFunc(h.polls, func(p *poll) bool { return p.letter == m }) {
				h.polls = append(h.polls, newPoll(now, o, m, names))
			}
		}
	}
}

func newPoll(now time.Duration, o *Outbox, m *message, names []identity.Name) *poll {
	p := &poll{letter: m, answers: make([]pollAnswer, len(names))}
	m.posting = astray
	above := o.log.Append(now, m.encodePosting()).Mark // all the numbers that the letter has had
	for i, name := range names {
		query := &Query{To: name, Number: above, Owed: Owed{Since: m.place()}, Accepted: m.accepted}
		query.Heard = func(_ time.Duration, barred bool) { p.answers[i] = p.judge(query, barred, p.answers[i]) }
		p.queries = append(p.queries, query)
		o.askPromptly(now, query)
		query.message.tag, query.message.fingerprint, query.message.bar = m.tag, m.fingerprint, true
	}
	return p
}

// judge takes a member's latest answer. If the letter may have left, only a member that has never lost history can rule it out.
func (p *poll) judge(query *Query, barred bool, before pollAnswer) pollAnswer {
	m := p.letter
	switch {
	case m.unsettled == nil, before == hasTaken:
		return before
	case query.verdict == letter.Taken:
		return hasTaken
	case query.verdict == letter.Uncopied:
		return takenUncopied
	case barred && before <= hasBarred && m.receipt.None() && (!m.left || query.message.to.era == mark.FirstTerm(0)):
		return hasBarred
	}
	return mayHaveHad
}

// conclude reports whether the answers were enough.
func (p *poll) conclude(now time.Duration, o *Outbox, someRevoked bool) bool {
	m, taker := p.letter, slices.Index(p.answers, hasTaken)
	switch {
	case !o.log.Room(maillog.Small, 0):
		return false
	case taker >= 0:
		p.settle(now, o, letter.Taken, p.queries[taker].message.to)
	case slices.Contains(p.answers, unanswered), slices.Contains(p.answers, takenUncopied):
		return false
	case slices.Contains(p.answers, mayHaveHad), m.left && someRevoked:
		p.settle(now, o, letter.Unknown, m.to)
	case m.pending():
		m.posting = free
	default:
		p.settle(now, o, letter.Refused, m.to)
	}
	return true
}

// settle files the letter under the name that its outcome is to have.
func (p *poll) settle(now time.Duration, o *Outbox, verdict letter.Verdict, under *destination) {
	m := p.letter
	o.finish(now, m, verdict)
	m.to.letters = slices.DeleteFunc(m.to.letters, func(number mark.Mark) bool { return number == m.number })
	m.to.messages--
	m.to = under
	m.to.messages++
	o.insure(now, m)
}

// askPromptly sends a query that a client is waiting for.
func (o *Outbox) askPromptly(now time.Duration, query *Query) {
	Door{o}.Ask(now, query)
	q := query.message.to.queue
	q.prompt = true
	q.tryAgain(now)
}

func (o *Outbox) withdrawAll(queries []*Query) {
	for _, query := range queries {
		Door{o}.Withdraw(query)
	}
}
