package mail

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// askAside gets verdicts for letters that have long been unconfirmed behind slow mail, which may be that of an
// earlier stream. It stops once the destination has fallen silent, and leaves its current stream as it is.
func (b *Box) askAside(now time.Duration, p *peer, head *letter) {
	if head == nil || !p.heard && p.tries > dataResends || b.status.Unconfirmed == 0 || now < p.askedAsideAt+probeInterval {
		return
	}
	p.askedAsideAt = now
	for _, s := range p.streams {
		i := slices.IndexFunc(s.letters, func(l *letter) bool { return !l.decided && l.failedAt.n != 0 })
		if i < 0 || s.letters[i] == head || now < s.letters[i].due+asidePatience {
			continue
		}
		for _, l := range s.letters[i:] { // one answer then serves all that name the same era
			if !l.decided && l.abandoned && l.failedAt.n != 0 {
				b.chooseEra(l)
			}
		}
		q := b.probe(now, s.letters[i])
		q.aside = true
		b.office.Send(now, p.name, post.Signal, q.encode())
	}
}
