package inbox

import (
	"cmp"
	"maps"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/sorts"
)

// A half-open node lacks its earlier entries, and new mail must not pass one that is unread. So it hears only senders whose
// claim shows that they have none. The others are told to wait, and learn nothing that would let a letter leave.

const (
	mostHeldUp = 1024
	// A sender that waits asks again much sooner, so one that has been quiet for this long has gone or given up.
	heldUpLife = time.Minute
)

// admissions says whose mail a half-open node takes.
type admissions struct {
	log      *maillog.Log
	office   Office
	marks    *readMarks
	admitted map[identity.Name]admission
	heldUp   map[identity.Name]heldUp
}

// An admission is for one boot of a sender. It has heard of this era before its claim, so no letter that it sends later can be among the lost entries.
type admission struct {
	asker     letter.Asker
	abandoned abandonment
}

type heldUp struct {
	since, askedAt time.Duration
	reason         letter.Reason
}

// admit reports whether a request may be heeded, and otherwise tells its sender to wait. It takes a source that may be nil.
func (a *admissions) admit(now time.Duration, d *post.Datagram, s *source, q *letter.Request) bool {
	asker, era := letter.AskerOf(d.Boot), a.log.Era()
	reason := letter.NoClaim
	switch c := q.Claim; {
	case c == nil || c.Era != era:
		if a.admitted[d.From].asker == asker && (q.OnlyDrafts() || q.Era == era && q.HasPiece()) { // a piece leaves no room for a claim
			return true
		}
	case (s == nil || s.last == nil) && !a.marks.admit(d.From, c.Position): // its first entry since the loss decides for all
		reason = letter.Unread
	case c.Trial:
		reason = letter.OnTrial
	default:
		a.grant(d.From, asker, c)
		return true
	}
	if !q.OnlyDrafts() {
		a.holdUp(now, d.From, reason)
		a.office.SendWith(now, d.From, post.Signal, letter.Wait{Era: era, Reason: reason, Asker: asker, Serial: q.Serial}.Append(nil), post.Hints{})
	}
	return false
}

// grant adds to what the sender has abandoned, as claims may come out of order.
func (a *admissions) grant(from identity.Name, asker letter.Asker, c *letter.Claim) {
	granted := a.admitted[from]
	if granted.asker != asker || len(granted.abandoned.numbers) > 2*letter.MostAbandoned {
		granted = admission{asker: asker}
	}
	for _, run := range c.Abandoned {
		granted.abandoned.numbers.Add(run)
	}
	granted.abandoned.position = mark.Max(granted.abandoned.position, c.Position)
	a.admitted[from] = granted
	delete(a.heldUp, from)
}

func (a *admissions) holdUp(now time.Duration, from identity.Name, reason letter.Reason) {
	h, known := a.heldUp[from]
	if !known || now >= h.askedAt+heldUpLife {
		h.since = now
	}
	if h.askedAt, h.reason = now, reason; known || len(a.heldUp) < mostHeldUp {
		a.heldUp[from] = h
	}
}

// HeldUp lists the senders that have been told to wait, the longest first.
func (in *Inbox) HeldUp(now time.Duration) (list []mail.HeldUp) {
	a := &in.admissions
	maps.DeleteFunc(a.heldUp, func(_ identity.Name, h heldUp) bool { return now >= h.askedAt+heldUpLife })
	for name, h := range a.heldUp {
		list = append(list, mail.HeldUp{From: name, Waited: now - h.since, Cause: causes[h.reason]})
	}
	sorts.By(list, func(a, b mail.HeldUp) int {
		return cmp.Or(cmp.Compare(b.Waited, a.Waited), cmp.Compare(a.From, b.From))
	})
	return list
}

var causes = [...]string{letter.NoClaim: mail.CannotClaim, letter.Unread: mail.MayBeUnread, letter.OnTrial: mail.WasUnderWay}
