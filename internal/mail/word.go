package mail

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// A word is what the accounts of earlier boots say together.
//
// A node that has lost history cannot tell what it took. But a letter that no client has read can be taken again, or
// refused, and nobody sees a double. So the node passes the clients' word on to senders, who then rename such letters.
type word struct {
	given   bool // by a cursor that is read on from, since one that acknowledges may lag
	crowded bool // there was too much to note
	scopes  []scope
	next    map[streamKey]uint64
}

// A scope is what one account is complete for.
type scope struct {
	covered  eras
	lookback time.Duration // before this boot, for any other era
}

// always is the lookback for an era that is covered.
const always = maxNumber * time.Millisecond

// hearAccount takes a cursor's account, also while the node is catching up.
func (b *Box) hearAccount(a *account, reading bool) {
	w := &b.word
	if a.boot == b.self.boot || w.crowded {
		return
	}
	heard := scope{a.covered, time.Duration(max(0, a.at-a.since-1)) * time.Second}
	if i := slices.IndexFunc(w.scopes, func(s scope) bool { return slices.Equal(s.covered, a.covered) }); i >= 0 {
		w.scopes[i].lookback = min(w.scopes[i].lookback, heard.lookback)
	} else {
		w.scopes = append(w.scopes, heard)
	}
	if w.next == nil {
		w.next = map[streamKey]uint64{}
	}
	for _, s := range a.streams {
		w.next[s.key] = max(w.next[s.key], s.to)
	}
	w.given, w.crowded = w.given || reading, len(w.scopes) > maxTestimonies || len(w.next) > maxWordStreams
}

// lookback is how long before this boot every account lists what was read of that era.
func (w *word) lookback(e era) time.Duration {
	least := always
	for _, s := range w.scopes {
		if !s.covered.has(e) {
			least = min(least, s.lookback)
		}
	}
	return least
}

// passOnWord adds the clients' word to a receipt for an era that is not owned.
func (b *Box) passOnWord(to identity.Name, c *receipt) {
	switch w := &b.word; {
	case b.history.Fetching || to == b.name:
	case b.attested().has(c.asked): // the receipt's verdicts cover all that they have read
		c.firstUnread, c.lookback, c.searching = 1, always, false
	case w.given && !w.crowded:
		c.firstUnread, c.lookback = max(1, w.next[b.keyOfStream(to, c.stream)]), w.lookback(c.asked)
	}
}

// unread reports whether the destination's clients have given their word that they have not read the letter.
// A second word would not overrule what was taken on the first, so it counts only if nothing can come back.
func (l *letter) unread(now time.Duration, c *receipt) bool {
	inScope := c.lookback == always || l.leftWithin(now, c.uptime+c.lookback)
	return c.firstUnread != 0 && l.number >= c.firstUnread && inScope && !(l.overrules && c.searching)
}

// overruleFrom is where the unbroken row of marked, undecided letters that ends with that one begins, or 0.
func (s *stream) overruleFrom(l *letter) (from uint64) {
	if !l.overrules {
		return 0
	}
	from = l.number
	for _, before := range slices.Backward(s.letters[:s.indexOf(l)]) {
		if !before.overrules || before.decided || before.number != from-1 {
			break
		}
		from--
	}
	return from
}
