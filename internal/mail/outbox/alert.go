package outbox

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// An alert is accepted as a whole, and its letters are written later, at the pace that the mesh allows. They are ordinary
// keyed letters with the alert's age and deadline, but their body is stored only once, with the alert. No letter to a name
// is written before those that earlier alerts owe it.

const (
	// The newest alerts are remembered, and so is every one that is under way or was lately asked for.
	newestAlerts = 16
	followedFor  = 30 * time.Second
	// Those that are through take at most this part of the disk.
	finishedShare = 8
	// The log soon stops asking a friend that it reaches only through the mesh, unless it is told again.
	spreadAgain = 30 * time.Second
	// An alert with no more names than this is written, and ended, at once.
	fewNames = 1000
	// Limits on all that are remembered.
	maxAlerts     = 256
	maxAlertNames = 20 * mail.MaxAlertNames
	maxDrafts     = 20
)

// alerts is the index of the alerts in the log.
type alerts struct {
	list   []*alert // oldest first
	byMark map[mark.Mark]*alert
	parts  map[mark.Mark]*namePart
	owed   map[identity.Name][]*recipient // the unsent, oldest alert first
	drafts []*draft                       // oldest first
	halts  halts
	live   int

	maybeSent map[letter.Key]*recipient // those that seemed unsent, though they may have had a letter

	lastLetter mark.Mark
	turns      int
	urgent     relay.Bucket
	urgentAt   time.Duration // when that has enough for the alert whose turn it is
}

func newAlerts() alerts {
	return alerts{byMark: map[mark.Mark]*alert{}, parts: map[mark.Mark]*namePart{}, owed: map[identity.Name][]*recipient{}, maybeSent: map[letter.Key]*recipient{}}
}

type alert struct {
	mail.Alert    // without its Names
	number        mark.Mark
	home          maillog.Home
	accepted, due time.Duration // on the log's clock
	prolonged     time.Duration // from its notes, until the log is open
	madeUrgent    bool          // likewise
	imported      bool
	again         bool        // it may have been started before, and lost wholly or in part
	size          int         // its names, of which a log in doubt may have lost some
	parts         []mark.Mark // their records
	recipients    []*recipient
	unsent, cost  int

	// Its notes, or none. It ends at its deadline or its cancel, and is then closed once its unsent names have expired.
	ended, cancelled, closed mark.Mark
	endedAt                  maillog.Home
	lastEnd                  mark.Mark // its bars reach to this note
	expired                  []byte    // from the notes that closed it, until the log is open
	forgotten                bool

	queried bool         // see alert_query.go
	lacking []*recipient // by their answers, and not yet expired

	turn, next, refused int
	wasRead             bool // since this boot, and not only started
	followedUntil       time.Duration
	retryAt             time.Duration
}

// A recipient is unsent, or has a letter, or has only the memory of how that ended.
type recipient struct {
	of        *alert
	index     int // in the list
	name      identity.Name
	letter    *message
	tag       letter.Tag // none if it expired with no letter
	verdict   letter.Verdict
	overtaken bool                // by a later letter to its name, so it may no longer arrive
	keys      identity.Generation // of its name, when the alert was accepted
	shown     bool                // as expired, by an earlier note than its alert's last
	query     *message
	refusal   error
	era       mark.Term // the earliest in which a letter that is lost can have left
}

func (r *recipient) unsent() bool { return r.letter == nil && r.verdict == 0 }

func (a *alert) offer(to identity.Name) *mail.Offer {
	return &mail.Offer{To: to, Body: a.Body, Urgent: a.Urgent, IdempotencyKey: a.Key + " " + string(to)}
}

// keyOf is that of a recipient's letter. It stands for the body too.
func (o *Outbox) keyOf(r *recipient) letter.Key {
	offer := r.of.offer(r.name)
	offer.Body = nil
	return o.tagger.Tag(offer).Key()
}

func (s *alerts) find(id string) *alert {
	if i := slices.IndexFunc(s.list, func(a *alert) bool { return a.ID == id }); i >= 0 {
		return s.list[i]
	}
	return nil
}

// findSame returns the alert that a request repeats. The id depends on the order of the names, and so is not enough.
func (s *alerts) findSame(request *mail.Alert) *alert {
	if a := s.find(request.ID); a != nil {
		return a
	}
	var names []identity.Name
	for _, a := range s.list {
		if a.Key != request.Key || a.size != len(request.Names) || a.size != len(a.recipients) {
			continue
		}
		if names == nil {
			names = slices.Sorted(slices.Values(request.Names))
		}
		if !slices.ContainsFunc(a.recipients, func(r *recipient) bool { _, has := slices.BinarySearch(names, r.name); return !has }) {
			return a
		}
	}
	return nil
}

// StartAlert accepts an alert, unless it has one with that key and those names. It calls done once, perhaps at once.
func (o *Outbox) StartAlert(now time.Duration, request *mail.Alert, done func(mail.AlertState, error)) {
	s := &o.alerts
	if i := s.draftOf(request.ID); i >= 0 {
		s.drafts[i].done = append(s.drafts[i].done, done)
		return
	}
	d := &draft{request: request, calledAt: o.log.Clock(now), done: []func(mail.AlertState, error){done}}
	switch a := s.findSame(request); {
	case a.needsNoNames():
		o.acceptAlert(now, d)
	case a != nil || len(request.Names) <= fewNames || len(s.drafts) >= maxDrafts:
		o.finishDraftsTo(now, request.Names...)
		o.acceptAlert(now, d)
	default:
		if err := o.admitAlert(now, request, 0); err != nil {
			done(mail.AlertState{}, err)
		} else {
			o.draftAlert(d)
		}
	}
}

// needsNoNames reports whether there is an alert, and a repeat has nothing to add to it.
func (a *alert) needsNoNames() bool {
	return a != nil && (len(a.recipients) == a.size || !a.ended.None())
}

func (o *Outbox) acceptAlert(now time.Duration, d *draft) {
	request, done := d.request, d.answer
	a := o.alerts.findSame(request)
	repeat := a.needsNoNames()
	if !repeat {
		accepted := d.calledAt
		if a != nil { // it has lost names with a disk, and is written anew on its own terms
			terms := a.Alert
			terms.Names = request.Names
			accepted, request = a.accepted, &terms
		}
		if err := o.admitAlert(now, request, d.cost); err != nil {
			done(mail.AlertState{}, err)
			return
		}
		again := a != nil || !request.NewKey && o.log.CaughtUp() && o.mayLackKeys()
		a = o.newAlert(accepted, request)
		if a.again = again; again {
			for _, r := range a.recipients {
				o.alerts.maybeSent[o.keyOf(r)] = r
			}
		}
		if old := o.alerts.find(request.ID); old != nil {
			o.forgetAlert(now, old)
		}
		o.writeAlert(now, a, d)
		o.prolong(a)
		if slices.Contains(request.Names, o.name) { // or one could be lost without the other
			o.log.Join()
		}
		_ = o.sendAlertsTo(now, o.name, a.Urgent, nil) // in the alert's own batch, or else in its turn
	}
	a.followedUntil = now + followedFor
	o.calls.Await(o.log, a.number, func(err error) {
		state, unsure := o.alertState(now, a, false)
		switch {
		case err != nil || unsure == nil:
		case repeat:
			err = unsure
		default: // it has been taken, so this must not look like a refusal
			err = mail.ErrInDoubt
		}
		done(state, err)
	})
}

// admitAlert takes the bytes of its names that are in the log already.
func (o *Outbox) admitAlert(now time.Duration, request *mail.Alert, written int) error {
	if backlog, _ := o.log.Backlog(now); backlog-written >= maxBacklog {
		return errBacklog
	}
	if request.Urgent && o.sharesOrdinary(request) {
		return errNotUrgent
	}
	spare, err := o.spareAlerts(now, request)
	if err != nil {
		return err
	}
	for _, a := range spare { // also if there is no room yet, since that makes some
		o.forgetAlert(now, a)
	}
	if !o.log.Room(needOf(request.Urgent), max(0, alertCost(request)-written)) {
		return mail.ErrDiskFull
	}
	return nil
}

// spareAlerts returns those that are to be forgotten for a new one, oldest first.
func (o *Outbox) spareAlerts(now time.Duration, request *mail.Alert) (spare []*alert, _ error) {
	s := &o.alerts
	var finished []*alert
	count, names, cost := len(s.list)+1, len(request.Names), int64(0)
	for _, a := range s.list {
		if names += a.size; !a.underWay() && !o.placesLetters(a) {
			finished, cost = append(finished, a), cost+int64(a.cost)
		}
	}
	for _, a := range finished {
		old := slices.Index(s.list, a) <= len(s.list)-newestAlerts
		large := cost > o.log.DiskSize()/finishedShare
		idle := now >= a.followedUntil
		watched := !idle && (a.wasRead || a == s.list[len(s.list)-1]) // nobody may have had time to read the newest
		if old && (idle || count > maxAlerts) || names > maxAlertNames || large && !watched {
			spare, count, names, cost = append(spare, a), count-1, names-a.size, cost-int64(a.cost)
		}
	}
	if count > maxAlerts || names > maxAlertNames {
		return nil, &mail.Busy{Cause: fmt.Sprintf("%d alerts are still going out, and one must end or be cancelled first", count-1), RetryAfter: retryWhenFull}
	}
	return spare, nil
}

// placesLetters reports whether a later alert is still owed to a name that has a letter of this one. Without its alert,
// that letter would count from when it was written, and after a catch-up could seem to have overtaken the later one.
func (o *Outbox) placesLetters(a *alert) bool {
	later := func(r *recipient) bool { return r.of.ended.None() && o.log.Key(a.number).Less(o.log.Key(r.of.number)) }
	return slices.ContainsFunc(a.recipients, func(r *recipient) bool {
		return (r.letter != nil || r.tag.Keyed()) && slices.ContainsFunc(o.alerts.owed[r.name], later)
	})
}

func (a *alert) underWay() bool {
	return a.ended.None() && slices.ContainsFunc(a.recipients, func(r *recipient) bool { return r.unsent() || r.letter != nil && r.letter.pending() })
}

// newAlert gives each name the message that the alert's key already has for it.
func (o *Outbox) newAlert(accepted time.Duration, request *mail.Alert) *alert {
	a := &alert{Alert: *request, accepted: max(0, accepted), due: max(0, accepted+request.Deadline), size: len(request.Names)}
	a.Names = nil
	settled := map[identity.Name]*recipient{}
	for _, other := range o.alerts.list {
		for _, r := range other.sharing(a) {
			if tag, _ := r.memory(); tag.Keyed() {
				settled[r.name] = r
			}
		}
	}
	for i, name := range request.Names {
		r := &recipient{of: a, index: i, name: name, keys: o.earliestKeys(name)}
		if r.letter = o.byKey[o.keyOf(r)]; r.letter == nil && settled[name] != nil {
			r.tag, r.verdict = settled[name].memory()
		}
		a.recipients = append(a.recipients, r)
	}
	return a
}

func (s *alerts) add(a *alert) {
	s.list, s.byMark[a.number], s.live = append(s.list, a), a, s.live+a.cost
	for _, r := range a.recipients {
		if r.unsent() {
			s.owed[r.name], a.unsent = append(s.owed[r.name], r), a.unsent+1
		}
	}
}

// paid is for a recipient that is no longer unsent.
func (s *alerts) paid(r *recipient) {
	r.endQuery()
	r.of.unsent, r.refusal = r.of.unsent-1, nil
	if s.owed[r.name] = slices.DeleteFunc(s.owed[r.name], func(other *recipient) bool { return other == r }); len(s.owed[r.name]) == 0 {
		delete(s.owed, r.name)
	}
}

func (o *Outbox) forgetAlert(now time.Duration, a *alert) {
	s := &o.alerts
	o.lapseHaltedOf(now, a)
	o.noteAlert(now, a, kindAlertForgotten, nil)
	for _, r := range a.recipients {
		if r.unsent() {
			s.paid(r)
		}
	}
	for _, part := range a.parts {
		delete(s.parts, part)
	}
	delete(s.byMark, a.number)
	maps.DeleteFunc(s.maybeSent, func(_ letter.Key, r *recipient) bool { return r.of == a })
	s.list, s.live = slices.DeleteFunc(s.list, func(other *alert) bool { return other == a }), s.live-a.cost
}

// CancelAlert ends an alert for all its names, and answers with the counts that it had. It calls done once, perhaps at once.
func (o *Outbox) CancelAlert(now time.Duration, id string, done func(mail.AlertState, error)) {
	a := o.alerts.find(id)
	o.finishDraftsWhere(now, func(d *draft) bool { return d.request.ID == id || a != nil && d.request.Key == a.Key })
	a = o.alerts.find(id)
	switch {
	case a == nil && o.missingAlert() == mail.ErrAlertMayBeLost:
		o.cancelLost(now, o.lostAlertID(id), mail.ErrAlertMayBeLost, func(err error) { done(mail.AlertState{}, err) })
		return
	case a == nil:
		done(mail.AlertState{}, o.missingAlert())
		return
	case a.cancelled.None() && o.log.Failing():
		done(mail.AlertState{}, mail.ErrDiskFull)
		return
	}
	was := mail.AlertState{Alert: a.Alert, Left: a.due - o.log.Clock(now), Cancelled: true, Counts: a.lost()}
	for _, r := range a.recipients {
		was.Counts[r.written()]++
	}
	// A repeat is written too, so that all which it has counted is Confirmed when it is answered.
	last := o.cancelAlert(now, a)
	o.calls.Await(o.log, last, func(err error) { done(was, err) })
}

// cancelAlert returns the mark of its last record.
func (o *Outbox) cancelAlert(now time.Duration, a *alert) mark.Mark {
	note := o.noteAlert(now, a, kindAlertCancelled, nil)
	if a.cancelled.None() {
		a.cancelled = note.Mark
	}
	if a.ended.None() {
		a.ended, a.endedAt = note.Mark, note.Home
	}
	return mark.Max(note.Mark, o.stopAlert(now, a))
}

// stopAlert cancels the letters of an alert that has ended, but for those that another still wants. It returns the mark of
// its last record.
func (o *Outbox) stopAlert(now time.Duration, a *alert) (last mark.Mark) {
	wanted, lapses := o.alerts.wantedBeside(a), 0
	stop := func(m *message) {
		switch {
		case m == nil || !m.pending() || wanted[m]:
		case lapses >= fewNames && !m.bound:
			o.halt(m, a.ended)
		default:
			o.lapse(now, m)
			m.haltedBy, last, lapses = a.ended, m.lapse.Key, lapses+1 // an earlier boot may have halted it
		}
	}
	for _, r := range a.recipients {
		stop(r.letter)
		if a.again && r.verdict != 0 && !r.tag.Keyed() { // a lost letter may have turned up since its name expired
			if m := o.byKey[o.keyOf(r)]; m != nil && o.log.Key(m.number).Less(o.log.Key(a.number)) {
				stop(m)
			}
		}
	}
	if body := a.bodyID(); len(a.recipients) < a.size { // the names that it has lost may have letters
		for _, m := range slices.Clone(o.unsettled) {
			if m.pending() && m.shared == body {
				stop(m)
			}
		}
	}
	return last
}

// knowsUnsent reports whether the log has every letter that an alert ever had. After a catch-up one may have left and
// been lost, so that only its destination can tell.
func (o *Outbox) knowsUnsent(a *alert) bool {
	return !a.again && a.number.Term == o.log.Term() && (!a.imported || a.number.Term == mark.FirstTerm(o.Self.Generation))
}

// advanceAlerts returns when it must next be called.
func (o *Outbox) advanceAlerts(now time.Duration) (next time.Duration) {
	o.advanceDrafts(now)
	next = wire.Never
	clock := o.log.Clock(now)
	for _, a := range o.alerts.list {
		switch {
		case a.ended.None() && clock < a.due:
			next = min(next, now+a.due-clock)
		case a.ended.None():
			note := o.noteAlert(now, a, kindAlertEnded, nil)
			a.ended, a.endedAt = note.Mark, note.Home
			o.stopAlert(now, a)
		}
		if a.unsent == 0 || a.ended.None() {
			continue
		}
		o.advanceQueries(now, a)
		// As with a refusal, it takes every friend to say that no old copy of the disk has sent them, or will. And
		// if a friend has the alert, only a copy of its end keeps it from going on after a lost disk.
		switch {
		case !o.knowsUnsent(a) && len(a.lacking) == 0:
		case !o.log.Everywhere(a.ended) || !o.log.Copied(a.endedAt) && o.log.Copied(a.home):
			o.log.Spread(now, a.ended)
			next = min(next, now+spreadAgain)
		case a.queried && !o.log.Room(maillog.Small, 0):
			next = min(next, now+retryWhenFull)
		case a.queried:
			o.expireLacking(now, a)
		default:
			o.closeAlert(now, a)
		}
	}
	o.advanceHalts(now)
	return min(next, o.paceAlerts(now))
}

// closeAlert has the unsent names expire.
func (o *Outbox) closeAlert(now time.Duration, a *alert) {
	expired := make([]byte, (a.size+7)/8)
	for _, r := range a.recipients {
		if r.unsent() {
			r.verdict = letter.Refused
			expired[r.index/8] |= 1 << (r.index % 8)
			o.alerts.paid(r)
		}
	}
	a.closed = o.noteAlert(now, a, kindAlertClosed, expired).Mark
}

// deadline is the nearest of those that no letter may stand for yet.
func (s *alerts) deadline() time.Duration {
	due := wire.Never
	for _, a := range s.list {
		if a.unsent > 0 && a.ended.None() {
			due = min(due, a.due)
		}
	}
	return due
}
