package directory

import "time"

// Only a lie brings a page to its last edition, and no later one can then put its copies right. So that edition spreads
// like any other, and then each book begins the page again from the first. It shuns the last until all have done so.
const (
	lastEdition = 1 << 62

	lastEditionLife = 2 * looseNewsGap // in each book, which is time to pass it on
	shunnedFor      = 5 * time.Minute
)

// spent is a page's progress through that.
type spent struct {
	endsAt       time.Duration // its last edition, or 0
	shunnedUntil time.Duration
}

// shuns reports whether word of that edition of a page is to be ignored. The page may be nil.
func (p *page) shuns(now time.Duration, edition uint64) bool {
	return p != nil && edition == lastEdition && now < p.shunnedUntil
}

// renew begins a page again if its last edition has had its time.
func (b *book) renew(now time.Duration, p *page) {
	switch b := b; {
	case p.edition != lastEdition:
	case p.endsAt == 0:
		p.endsAt = now + lastEditionLife
	case now >= p.endsAt:
		if p.spent = (spent{shunnedUntil: now + shunnedFor}); p.landmark == b.relay.Landmark {
			b.roll.rewrite(0)
		} else {
			b.lines -= p.size()
			p.begin(now, 0, b.group.depth)
			b.lines += p.size()
		}
		b.copier.meetAfresh()
		b.pressed, b.dueAt = b.changes, now
	}
}
