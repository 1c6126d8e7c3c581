// Package alerts sends one message to a list of names, as the author of letters in an outbox.
//
// An alert is accepted as a whole, and its letters are written later, at the pace that the mesh allows. They are ordinary
// keyed letters with the alert's age and deadline, but their body is stored only once, with the alert. No letter to a name
// is written before those that earlier alerts owe it.
package alerts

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
	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// The newest alerts are remembered, and so is every one that is under way or was lately asked for.
	newestAlerts = 16
	followedFor  = 30 * time.Second
	// Those that are through take at most this part of the disk.
	finishedShare = 8
	// The log soon stops asking a friend that it reaches only through the mesh, unless it is told again.
	spreadAgain = 30 * time.Second
	// An alert with no more names than this is written, and ended, at once.
	fewNames      = 1000
	retryWhenFull = 10 * time.Second
	// Limits on all that are remembered.
	maxAlerts     = 256
	maxAlertNames = 20 * mail.MaxAlertNames
	maxDrafts     = 20
)

// An Office finds names. It is part of [post.Office].
type Office interface {
	Locate(now time.Duration, to identity.Name) (era uint64, ok bool)
}

// Config is all that a Sender starts with, besides its log.
type Config struct {
	Name   identity.Name
	Office Office
	Outbox *outbox.Outbox
}

// A Sender is the index of the alerts in an open log, and is thrown away when that closes. Its outbox drives it.
type Sender struct {
	name   identity.Name
	office Office
	door   outbox.Door
	log    *maillog.Log

	list   []*alert // oldest first
	byMark map[mark.Mark]*alert
	parts  map[mark.Mark]*namePart
	owed   map[identity.Name][]*recipient // the unsent, oldest alert first
	drafts []*draft                       // oldest first
	live   int

	maybeSent map[letter.Key]*recipient // those that seemed unsent, though they may have had a letter

	lastLetter mark.Mark
	turns      int
	urgent     relay.Bucket
	urgentAt   time.Duration // when that has enough for the alert whose turn it is
}

// New returns one with no alerts. Its driver gives it the log's records with Replay, and then opens the outbox.
func New(config Config, log *maillog.Log) *Sender {
	s := &Sender{
		name: config.Name, office: config.Office, log: log,
		byMark: map[mark.Mark]*alert{}, parts: map[mark.Mark]*namePart{}, owed: map[identity.Name][]*recipient{}, maybeSent: map[letter.Key]*recipient{},
	}
	s.door = config.Outbox.SetAuthor(s)
	log.Use(s)
	return s
}

// Close refuses the alerts whose names are still being written.
func (s *Sender) Close() {
	s.refuseDrafts(errDraftEnded)
}

var none mark.Mark

type alert struct {
	mail.Alert    // without its Names
	number        mark.Mark
	body          outbox.BodyID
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
	letter    *outbox.Letter
	tag       letter.Tag // none if it expired with no letter
	verdict   letter.Verdict
	overtaken bool                // by a later letter to its name, so it may no longer arrive
	keys      identity.Generation // of its name, when the alert was accepted
	shown     bool                // as expired, by an earlier note than its alert's last
	query     *outbox.Query
	refusal   error
	era       mark.Term // the earliest in which a letter that is lost can have left
}

func (r *recipient) unsent() bool { return r.letter == nil && r.verdict == 0 }

func (a *alert) offer(to identity.Name) *mail.Offer {
	return &mail.Offer{To: to, Body: a.Body, Urgent: a.Urgent, IdempotencyKey: a.Key + " " + string(to)}
}

// keyOf is that of a recipient's letter. It stands for the body too.
func (s *Sender) keyOf(r *recipient) letter.Key {
	offer := r.of.offer(r.name)
	offer.Body = nil
	return s.door.Tag(offer).Key()
}

func (s *Sender) find(id string) *alert {
	if i := slices.IndexFunc(s.list, func(a *alert) bool { return a.ID == id }); i >= 0 {
		return s.list[i]
	}
	return nil
}

// findSame returns the alert that a request repeats. The id depends on the order of the names, and so is not enough.
func (s *Sender) findSame(request *mail.Alert) *alert {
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

// Start accepts an alert, unless it has one with that key and those names. It calls done once, perhaps at once.
func (s *Sender) Start(now time.Duration, request *mail.Alert, done func(mail.AlertState, error)) {
	if i := s.draftOf(request.ID); i >= 0 {
		s.drafts[i].done = append(s.drafts[i].done, done)
		return
	}
	d := &draft{request: request, calledAt: s.log.Clock(now), done: []func(mail.AlertState, error){done}}
	switch a := s.findSame(request); {
	case a.needsNoNames():
		s.acceptAlert(now, d)
	case a != nil || len(request.Names) <= fewNames || len(s.drafts) >= maxDrafts:
		s.finishDraftsTo(now, request.Names...)
		s.acceptAlert(now, d)
	default:
		if err := s.admitAlert(now, request, 0); err != nil {
			done(mail.AlertState{}, err)
		} else {
			s.draftAlert(d)
		}
	}
}

// needsNoNames reports whether there is an alert, and a repeat has nothing to add to it.
func (a *alert) needsNoNames() bool {
	return a != nil && (len(a.recipients) == a.size || !a.ended.None())
}

func (s *Sender) acceptAlert(now time.Duration, d *draft) {
	request, done := d.request, d.answer
	a := s.findSame(request)
	repeat := a.needsNoNames()
	if !repeat {
		accepted := d.calledAt
		if a != nil { // it has lost names with a disk, and is written anew on its own terms
			terms := a.Alert
			terms.Names = request.Names
			accepted, request = a.accepted, &terms
		}
		if err := s.admitAlert(now, request, d.cost); err != nil {
			done(mail.AlertState{}, err)
			return
		}
		again := a != nil || !request.NewKey && s.log.CaughtUp() && s.door.MayLackKeys()
		a = s.newAlert(accepted, request)
		if a.again = again; again {
			for _, r := range a.recipients {
				s.maybeSent[s.keyOf(r)] = r
			}
		}
		if old := s.find(request.ID); old != nil {
			s.forgetAlert(now, old)
		}
		s.writeAlert(now, a, d)
		s.prolong(now, a, false)
		if slices.Contains(request.Names, s.name) { // or one could be lost without the other
			s.log.Join()
		}
		_ = s.sendAlertsTo(now, s.name, a.Urgent, nil) // in the alert's own batch, or else in its turn
	}
	a.followedUntil = now + followedFor
	s.door.Await(a.number, func(err error) {
		state, unsure := s.alertState(now, a, false)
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
func (s *Sender) admitAlert(now time.Duration, request *mail.Alert, written int) error {
	if backlog, _ := s.log.Backlog(now); backlog-written >= outbox.MaxBacklog {
		return outbox.ErrBacklog
	}
	if request.Urgent && s.sharesOrdinary(request) {
		return errNotUrgent
	}
	spare, err := s.spareAlerts(now, request)
	if err != nil {
		return err
	}
	for _, a := range spare { // also if there is no room yet, since that makes some
		s.forgetAlert(now, a)
	}
	if !s.log.Room(outbox.NeedOf(request.Urgent), max(0, alertCost(request)-written)) {
		return mail.ErrDiskFull
	}
	return nil
}

// spareAlerts returns those that are to be forgotten for a new one, oldest first.
func (s *Sender) spareAlerts(now time.Duration, request *mail.Alert) (spare []*alert, _ error) {
	var finished []*alert
	count, names, cost := len(s.list)+1, len(request.Names), int64(0)
	for _, a := range s.list {
		if names += a.size; !a.underWay() && !s.placesLetters(a) {
			finished, cost = append(finished, a), cost+int64(a.cost)
		}
	}
	for _, a := range finished {
		old := slices.Index(s.list, a) <= len(s.list)-newestAlerts
		large := cost > s.log.DiskSize()/finishedShare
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
func (s *Sender) placesLetters(a *alert) bool {
	later := func(r *recipient) bool { return r.of.ended.None() && s.log.Key(a.number).Less(s.log.Key(r.of.number)) }
	return slices.ContainsFunc(a.recipients, func(r *recipient) bool {
		return (r.letter != nil || r.tag.Keyed()) && slices.ContainsFunc(s.owed[r.name], later)
	})
}

func (a *alert) underWay() bool {
	return a.ended.None() && slices.ContainsFunc(a.recipients, func(r *recipient) bool { return r.unsent() || r.letter.Pending() })
}

// newAlert gives each name the message that the alert's key already has for it.
func (s *Sender) newAlert(accepted time.Duration, request *mail.Alert) *alert {
	a := &alert{Alert: *request, body: bodyID(request.Key), accepted: max(0, accepted), due: max(0, accepted+request.Deadline), size: len(request.Names)}
	a.Names = nil
	settled := map[identity.Name]*recipient{}
	for _, other := range s.list {
		for _, r := range other.sharing(a) {
			if tag, _ := r.memory(); tag.Keyed() {
				settled[r.name] = r
			}
		}
	}
	for i, name := range request.Names {
		r := &recipient{of: a, index: i, name: name, keys: s.door.Keys(name)}
		if r.letter = s.door.Find(s.keyOf(r)); r.letter == nil && settled[name] != nil {
			r.tag, r.verdict = settled[name].memory()
		}
		a.recipients = append(a.recipients, r)
	}
	return a
}

func (s *Sender) add(a *alert) {
	s.list, s.byMark[a.number], s.live = append(s.list, a), a, s.live+a.cost
	for _, r := range a.recipients {
		if r.unsent() {
			s.owed[r.name], a.unsent = append(s.owed[r.name], r), a.unsent+1
		}
	}
}

// paid is for a recipient that is no longer unsent.
func (s *Sender) paid(r *recipient) {
	r.endQuery()
	r.of.unsent, r.refusal = r.of.unsent-1, nil
	if s.owed[r.name] = slices.DeleteFunc(s.owed[r.name], func(other *recipient) bool { return other == r }); len(s.owed[r.name]) == 0 {
		delete(s.owed, r.name)
	}
}

func (s *Sender) forgetAlert(now time.Duration, a *alert) {
	s.door.LapseHalted(now, a.body)
	s.noteAlert(now, a, kindAlertForgotten, nil)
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

// Cancel ends an alert for all its names, and answers with the counts that it had. It calls done once, perhaps at once.
func (s *Sender) Cancel(now time.Duration, id string, done func(mail.AlertState, error)) {
	a := s.find(id)
	s.finishDraftsWhere(now, func(d *draft) bool { return d.request.ID == id || a != nil && d.request.Key == a.Key })
	a = s.find(id)
	switch {
	case a == nil && s.missingAlert() == mail.ErrAlertMayBeLost:
		s.door.Disown(now, id, mail.ErrAlertMayBeLost, func(err error) { done(mail.AlertState{}, err) })
		return
	case a == nil:
		done(mail.AlertState{}, s.missingAlert())
		return
	case a.cancelled.None() && s.log.Failing():
		done(mail.AlertState{}, mail.ErrDiskFull)
		return
	}
	was := mail.AlertState{Alert: a.Alert, Left: a.due - s.log.Clock(now), Cancelled: true, Counts: a.lost()}
	for _, r := range a.recipients {
		was.Counts[r.written()]++
	}
	// A repeat is written too, so that all which it has counted is Confirmed when it is answered.
	last := s.cancelAlert(now, a)
	s.door.Await(last, func(err error) { done(was, err) })
}

// cancelAlert returns the mark of its last record.
func (s *Sender) cancelAlert(now time.Duration, a *alert) mark.Mark {
	note := s.noteAlert(now, a, kindAlertCancelled, nil)
	if a.cancelled.None() {
		a.cancelled = note.Mark
	}
	if a.ended.None() {
		a.ended, a.endedAt = note.Mark, note.Home
	}
	return mark.Max(note.Mark, s.stopAlert(now, a))
}

// stopAlert cancels the letters of an alert that has ended, but for those that another still wants. It returns the mark of
// its last record.
func (s *Sender) stopAlert(now time.Duration, a *alert) (last mark.Mark) {
	wanted, lapses := s.wantedBeside(a), 0
	stop := func(m *outbox.Letter) {
		switch {
		case !m.Pending() || wanted[m]:
		case lapses >= fewNames && !m.Bound():
			s.door.Halt(m, a.ended)
		default:
			last, lapses = s.door.Cancel(now, m), lapses+1
			s.door.Halt(m, a.ended) // an earlier boot may have halted it
		}
	}
	for _, r := range a.recipients {
		stop(r.letter)
		if a.again && r.verdict != 0 && !r.tag.Keyed() { // a lost letter may have turned up since its name expired
			if m := s.door.Find(s.keyOf(r)); m != nil && s.log.Key(m.Number()).Less(s.log.Key(a.number)) {
				stop(m)
			}
		}
	}
	if len(a.recipients) < a.size { // the names that it has lost may have letters
		for _, m := range s.door.Sharing(a.body) {
			stop(m)
		}
	}
	return last
}

// knowsUnsent reports whether the log has every letter that an alert ever had. After a catch-up one may have left and
// been lost, so that only its destination can tell.
func (s *Sender) knowsUnsent(a *alert) bool {
	return !a.again && a.number.Term == s.log.Term() && (!a.imported || a.number.Term == mark.FirstTerm(a.number.Term.Generation()))
}

// Advance returns when it must next be called.
func (s *Sender) Advance(now time.Duration) (next time.Duration) {
	s.advanceDrafts(now)
	next = wire.Never
	clock := s.log.Clock(now)
	for _, a := range s.list {
		switch {
		case a.ended.None() && clock < a.due:
			next = min(next, now+a.due-clock)
		case a.ended.None():
			note := s.noteAlert(now, a, kindAlertEnded, nil)
			a.ended, a.endedAt = note.Mark, note.Home
			s.stopAlert(now, a)
		}
		if a.unsent == 0 || a.ended.None() {
			continue
		}
		s.advanceQueries(now, a)
		// As with a refusal, it takes every friend to say that no old copy of the disk has sent them, or will. And
		// if a friend has the alert, only a copy of its end keeps it from going on after a lost disk.
		switch {
		case !s.knowsUnsent(a) && len(a.lacking) == 0:
		case !s.log.Everywhere(a.ended) || !s.log.Copied(a.endedAt) && s.log.Copied(a.home):
			s.log.Spread(now, a.ended)
			next = min(next, now+spreadAgain)
		case a.queried && !s.log.Room(maillog.Small, 0):
			next = min(next, now+retryWhenFull)
		case a.queried:
			s.expireLacking(now, a)
		default:
			s.closeAlert(now, a)
		}
	}
	s.door.AdvanceHalts(now)
	return min(next, s.paceAlerts(now))
}

// closeAlert has the unsent names expire.
func (s *Sender) closeAlert(now time.Duration, a *alert) {
	expired := make([]byte, (a.size+7)/8)
	for _, r := range a.recipients {
		if r.unsent() {
			r.verdict = letter.Refused
			expired[r.index/8] |= 1 << (r.index % 8)
			s.paid(r)
		}
	}
	a.closed = s.noteAlert(now, a, kindAlertClosed, expired).Mark
}
