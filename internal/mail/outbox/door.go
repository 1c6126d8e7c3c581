package outbox

import (
	"iter"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/flow"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/maillog/copies"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// This file is all that an outbox and its Author know of each other.

// An Author accepts mail on its own terms, and has the outbox write the letters later. It stores their bodies itself.
type Author interface {
	// Open comes once the letters are indexed, and before any is forgotten.
	Open(now time.Duration)
	// Advance comes before the outbox passes deadlines and sends.
	Advance(now time.Duration) (next time.Duration)
	// Deadline is the nearest that no letter stands for yet, on the log's clock.
	Deadline() time.Duration
	// Shared is like a lookup in a map. It is called before Open too.
	Shared(BodyID) (Shared, bool)
	// Storing reports whether WriteOwed would now have to write a long run of records at once, which would hold up all mail.
	Storing(to identity.Name) bool
	// WriteOwed writes the letters that must come before a new one to that name.
	WriteOwed(now time.Duration, to identity.Name, urgent bool) error
	// MayHaveLost reports whether it may have written a letter with that key, which the log lacks.
	MayHaveLost(to identity.Name, key letter.Key) (Owed, bool)
	// Since returns the first record that accepted a letter with that key, or none if the letter is not its own.
	Since(to identity.Name, key letter.Key) mark.Mark
	// WriteLost writes any such letter again.
	WriteLost(now time.Duration, key letter.Key) error
	// Settled is told of each keyed letter whose outcome can now be shown. It may be forgotten from then on.
	Settled(*Letter)
}

// A BodyID stands for a body that an Author stores. It is never 0.
type BodyID uint64

// Shared is what an Author knows of the letters with one BodyID.
type Shared struct {
	Trailer  letter.Trailer
	Body     []byte
	Since    mark.Mark     // the first record that accepted them, if the log's clock has timed that
	Accepted time.Duration // on that clock
	Bars     []mark.Mark   // that their destinations may have
	FirstTry bool          // see [Door.ProvesFirstTry]
}

// Owed is a letter that an Author has yet to write.
type Owed struct {
	Since mark.Mark // the record that accepted it
	Era   mark.Term // the earliest that it can have been bound to
}

// A Door is the outbox as its Author uses it.
type Door struct{ o *Outbox }

// SetAuthor comes before Replay.
func (o *Outbox) SetAuthor(a Author) Door {
	o.author = a
	return Door{o}
}

// Tag returns that of an offer.
func (d Door) Tag(offer *mail.Offer) letter.Tag { return d.o.tagger.Tag(offer) }

// Find returns the letter with a key, or nil. One that has settled may be a new copy each time.
func (d Door) Find(key letter.Key) *Letter { return d.o.catalog.withKey(key) }

// MayLackKeys reports whether a keyed letter that the node should still remember may have been lost.
func (d Door) MayLackKeys() bool { return d.o.catalog.mayLackKeys() }

// All yields the letters that are remembered, in no order.
func (d Door) All() iter.Seq[*Letter] { return d.o.catalog.remembered }

// Sharing returns the pending letters with that body.
func (d Door) Sharing(body BodyID) []*Letter {
	return slices.DeleteFunc(slices.Clone(d.o.lineup.unsettled), func(m *message) bool { return !m.pending() || m.shared != body })
}

// Keys is the first generation of a name that a letter which is accepted now can go to.
func (d Door) Keys(name identity.Name) identity.Generation { return d.o.Self.Notices.Earliest(name) }

// EraBefore is one that a name was known to have reached before a record was written, or 0.
func (d Door) EraBefore(name identity.Name, record mark.Mark) mark.Term {
	if to := d.o.names[name]; to != nil && to.keeps != nil && to.keeps.Key.Less(d.o.log.Key(record)) {
		return to.era
	}
	return 0
}

// Unsettled is the number of letters that are pending or unconfirmed.
func (d Door) Unsettled() int { return d.o.timetable.deadlines.Len() + d.o.timetable.overdue.Len() }

// Roomy reports whether those take under a quarter of the memory for pending ones.
func (d Door) Roomy() bool { return d.o.budget.share(d.Unsettled(), d.o.queued) < 4 }

// Filled is how much of that memory keeps out new mail, in sixteenths.
func (d Door) Filled() int { return d.o.budget.filled(0) }

// Progress is how the mail and the queries to one name fare.
type Progress int

// The kinds of progress.
const (
	Moving Progress = iota
	Sought          // there is no way to the name yet
	Silent          // it does not answer
	Held            // it has answered, and has to wait for something
)

// Progress returns that of a name.
func (d Door) Progress(name identity.Name) Progress {
	switch q := d.o.queueOf(name); {
	case q == nil:
		return Held
	case q.path.TimedOut() || q.parked:
		return Silent
	case q.misses > 0:
		return Sought
	case q.open.letters > 0 && !q.full, slices.ContainsFunc(q.queries, func(query *Query) bool { return !query.answered }):
		return Moving
	}
	return Held
}

// Admit holds an offer to the limits of its name and of its way, and leaves a sixteenth of the outbox to other mail.
// One of many also leaves it half of a loaded way.
func (d Door) Admit(now time.Duration, offer *mail.Offer, oneOfMany bool) error {
	if d.o.pending >= maxLetters/16*15 {
		return errOutboxFull
	}
	if !d.o.limits.roomForKey(now, offer) {
		return errKeysFull
	}
	if q := d.o.queueOf(offer.To); q != nil {
		if err := d.o.limits.admitTo(q, offer); err != nil {
			return err
		}
	}
	if offer.Urgent {
		return nil
	}
	if limit, _ := d.o.way(now, offer.To, d.o.queueOf(offer.To)); oneOfMany && limit.Load > 0 && d.o.loaded.Any() &&
		!flow.Fits[cargo](&d.o.loaded, now, nil, limit, len(offer.Body)+relay.Allowance(limit)/2) {
		return errLoaded
	}
	return d.o.limits.admitToWay(now, offer, true)
}

// LookUpWay starts a look-up if an offer is refused for what is only assumed of its way. It reports whether it did.
func (d Door) LookUpWay(now time.Duration, offer *mail.Offer) bool {
	return d.o.held.dependsOnWay(now, offer)
}

// RoomFor refuses a letter that the node has no place for, if it has memory for so many spare ones.
func (d Door) RoomFor(offer *mail.Offer, need maillog.Need, spare int) error {
	return d.o.limits.roomPast(offer, need, spare)
}

// Release answers the offers to those names that are held or staged, as the Author is about to accept later mail for them.
func (d Door) Release(now time.Duration, names []identity.Name) {
	for _, name := range names {
		d.o.held.answer(now, name)
		d.o.staging.writeTo(now, name)
	}
}

// Terms say how an Author's letter differs from an offer that is made now.
type Terms struct {
	Body      BodyID
	Accepted  time.Duration // on the log's clock; its deadline counts from then
	Unhurried bool          // it travels as ordinary mail, even if it is marked urgent
	Cancelled bool          // in the same batch, so its body never leaves
	Overtaken bool          // by a later letter, so it is only asked about
	OneOfMany bool          // so what is measured of its path is not kept

	stage *copies.Stage
	address
	posting posting
}

// Write adds the letter of an offer whose key has none.
func (d Door) Write(now time.Duration, offer mail.Offer, terms Terms) *Letter {
	o, tag := d.o, d.Tag(&offer)
	terms.to = offer.To
	m := o.intake.enter(now, now-(o.log.Clock(now)-terms.Accepted), tag, &offer, terms)
	if q := m.to.queue; q != nil && q.usedAt == 0 {
		q.brief = terms.OneOfMany
	}
	if terms.Cancelled {
		o.log.Join()
		o.timetable.lapse(now, m)
	} else if terms.Overtaken {
		o.log.Join()
		o.stand(now, m, overtaken)
	}
	return m
}

// Prompt has a letter's name looked up ahead of others, as a single offer's is.
func (d Door) Prompt(m *Letter) {
	if q := m.to.queue; q != nil {
		q.prompt = true
	}
}

// Extend gives a pending letter a deadline, if that is later, and any urgency. It writes nothing.
func (d Door) Extend(now time.Duration, m *Letter, due time.Duration, urgent bool) {
	if m.due < due {
		d.o.carrier.Prolonged(now, m)
		m.due = due
		d.o.timetable.deadlines.Set(m, due)
	}
	if urgent && !m.urgent {
		if m.urgent = true; m.to.queue.urgentTo.Less(m.number) {
			m.to.queue.hurry(now, m)
		}
	}
}

// Cancel ends a pending letter, and returns the mark of that. If the Author's record of the cause is from an earlier boot,
// the letter may have been shown as unconfirmed already.
func (d Door) Cancel(now time.Duration, m *Letter, cause mark.Mark) mark.Mark {
	m.bodiless = m.bodiless || !cause.None() && !d.o.log.Fresh(cause)
	if !d.o.log.Reached(maillog.Confirmed, cause) && d.o.log.Clock(now) < m.due {
		d.o.cancels.cancel(now, m)
		return m.cancelledBy
	}
	d.o.timetable.lapse(now, m)
	return m.lapse.Key
}

// CancelSettled is Cancel for a letter that has an outcome. It changes nothing unless that has to wait for a copy.
func (d Door) CancelSettled(now time.Duration, m *Letter) {
	if d.o.cancels.seemsPending(m) {
		d.o.cancels.cancelSettled(now, m)
	}
}

// Await is [maillog.Calls.Await], in turn with the calls of the outbox.
func (d Door) Await(record mark.Mark, done func(error)) { d.o.calls.Await(d.o.log, record, done) }

// AwaitCancel is Await for a record that has cancelled letters. It also waits until those show as failed.
func (d Door) AwaitCancel(record mark.Mark, done func(error)) { d.o.cancels.await(record, done) }

// State is what a client is told of a letter.
func (d Door) State(now time.Duration, m *Letter) (mail.Outcome, error) {
	return d.o.reporter.state(now, m)
}

// Shown reports whether a letter has an outcome that clients may see.
func (d Door) Shown(m *Letter) bool { return d.o.settlement.shown(m) }

// Overdue fails if a deadline has passed so that no state can be shown until that is stored.
func (d Door) Overdue(now, due time.Duration) error {
	if d.o.reporter.late(now, due) {
		return mail.ErrLapseUnstored
	}
	return nil
}

// Disown writes down that one of the Author's own ids was cancelled while it had no record. It gives done that answer.
func (d Door) Disown(now time.Duration, id string, answer error, done func(error)) {
	d.o.disowned.cancelLost(now, d.o.disowned.authorID(id), answer, done)
}

// Disowned returns the mark of that record, or none.
func (d Door) Disowned(id string) mark.Mark { return d.o.disowned.at[d.o.disowned.authorID(id)] }

// A Letter is one that an Author has written or found.
type Letter = message

// Number is the mark of the record that accepted it.
func (m *Letter) Number() mark.Mark { return m.number }

// Tag is that of its offer.
func (m *Letter) Tag() letter.Tag { return m.tag }

// To is its destination.
func (m *Letter) To() identity.Name { return m.to.name }

// Pending reports whether there is a letter, and it has neither failed nor settled.
func (m *Letter) Pending() bool { return m != nil && m.pending() }

// Urgent is for one that is pending.
func (m *Letter) Urgent() bool { return m.urgent }

// Forgotten reports whether the outbox has let go of it, so that it changes no more.
func (m *Letter) Forgotten() bool { return m.forgotten || m.filed }

// Outcome returns its verdict and the key of that record. The verdict is 0 if there is no letter, or it has none.
func (m *Letter) Outcome() (letter.Verdict, mark.Mark) {
	if m == nil || m.final == nil {
		return 0, none
	}
	return plain(m.verdict), m.final.Key
}

// An Author's mail has the same limits and states as offers.
const (
	MaxBacklog  = maxBacklog
	UrgentBurst = urgentBurst
	UrgentGap   = urgentGap
	Abandoned   = abandoned
)

// ErrBacklog refuses what would pass MaxBacklog.
var ErrBacklog error = errBacklog

// ErrFull refuses a letter for want of memory.
var ErrFull error = errOutboxFull

// NeedOf is the room that a body may use.
func NeedOf(urgent bool) maillog.Need { return needOf(urgent) }

// StateOf is what a client is told of a verdict.
func StateOf(verdict letter.Verdict) (mail.State, mail.Reason) { return stateOf(verdict) }
