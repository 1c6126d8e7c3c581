package outbox

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// One person's part of the outbox, and of the allowance of urgent mail.
const (
	authorLetters = 256
	authorBytes   = 1 << 20
	authorBurst   = urgentBurst / 8
	authorGap     = urgentGap * 8
)

// admitAuthor is admit, with the limits on one person. Failed letters count only against the node, which can abandon them.
// The porter keeps its own limits.
func (l *limits) admitAuthor(now time.Duration, offer *mail.Offer) error {
	if err := cmp.Or(l.o.roles.admit(offer), l.admitToPerson(now, offer)); err != nil {
		return err
	}
	if offer.Author == 0 || offer.Author == mail.PorterTray {
		return l.admit(now, offer)
	}
	w, bytes := l.writer(offer.Author), offer.Size()
	for _, m := range w.letters {
		bytes += m.size
	}
	if len(w.letters) >= authorLetters || bytes > authorBytes {
		return &mail.Busy{Cause: "too much of this person's mail is waiting", RetryAfter: retryWhenFull}
	}
	allowance := w.urgent
	if pieces := letter.Count(offer.Size()); !offer.Urgent {
		return l.admit(now, offer)
	} else if pieces > authorBurst {
		return mail.BadOffer("a person's urgent message can have about 12 kB")
	} else if wait := allowance.Take(now, pieces, authorBurst, authorGap); wait > 0 {
		return &mail.Busy{Cause: "this person's allowance of urgent mail is used up", RetryAfter: (wait + time.Second - 1).Truncate(time.Second)}
	}
	err := l.admit(now, offer)
	if err == nil {
		w.urgent = allowance
	}
	return err
}

// A writer is one person's part of the outbox.
type writer struct {
	letters []*message        // that were pending when it was last asked for
	failed  map[*message]bool // some may have been settled since
	swept   int               // how many of those there were when none was
	urgent  relay.Bucket
}

// writer lists just the letters that are pending. It is made when first asked for, as any keyed letter seems to have an author.
func (l *limits) writer(author mail.Tray) *writer {
	w := l.writers[author]
	if w == nil {
		if w = (&writer{failed: map[*message]bool{}}); l.writers == nil {
			l.writers = map[mail.Tray]*writer{}
		}
		for _, m := range l.o.lineup.unsettled {
			if m.tag.Author() == author {
				w.letters = append(w.letters, m)
			}
		}
		l.writers[author] = w
	}
	w.letters = slices.DeleteFunc(w.letters, func(m *message) bool {
		if m.unsettled != nil && !m.pending() {
			w.failed[m] = true
		}
		return m.unsettled == nil || !m.pending()
	})
	if len(w.failed) > w.swept+w.swept/8 {
		w.sweep()
	}
	return w
}

func (w *writer) sweep() {
	maps.DeleteFunc(w.failed, func(m *message, _ bool) bool { return m.unsettled == nil || m.pending() })
	w.swept = len(w.failed)
}

// add does nothing for nil. A repeat may bring a letter a second time.
func (w *writer) add(m *message) {
	if w != nil && !slices.Contains(w.letters, m) {
		w.letters = append(w.letters, m)
	}
}

// DescribeTray fills in the outbox's part of a person's status.
func (o *Outbox) DescribeTray(now time.Duration, author mail.Tray, s *mail.TrayStatus) {
	w := o.limits.writer(author)
	if s.Pending += len(w.letters); len(w.letters) > 0 {
		s.Oldest, s.OldestIs = o.ageOf(now, slices.MinFunc(w.letters, func(a, b *message) int { return cmp.Compare(a.accepted, b.accepted) }))
	}
	w.sweep()
	s.Unconfirmed += len(w.failed)
}

// cancelShutOut cancels the letters for a person whose tray has long been full, if they hold up other mail or keep it out.
// They have left, so they cannot step aside. It takes a node on v0.5, or a tray that is overdrawn as far as it may be.
func (q *queue) cancelShutOut(now time.Duration, first *message) {
	if first == nil || first.unsettled == nil || first.chain != &q.open || !first.trailer.Personal() {
		return
	}
	var hers []*message
	for m, person := first, first.trailer.Fields().Person; m != nil; m = m.after {
		if m.trailer.Personal() && m.trailer.Fields().Person == person {
			hers = append(hers, m)
		}
	}
	if len(hers) == q.open.letters && q.letters < maxLettersToFull && !q.o.budget.hogs(q) {
		return
	}
	for _, m := range hers {
		q.o.timetable.lapse(now, m)
	}
}
