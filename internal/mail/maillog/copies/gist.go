package copies

import (
	"bytes"
	"maps"
	"slices"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A gist says a little of the batches for which a mark stands in. All of it stays true for good. It is sealed at the end of
// the list of friends, which keepers of every release store with the mark, and need no room for.
type gist struct {
	quiet   mark.Set          // batches with no verdict
	settled map[byte]mark.Set // by verdict: letters that have a copy, while their outcomes have none
}

// delivered is the verdict of the first set, which is all that v0.6 has.
const delivered = 1

// These keep a list within what a keeper stores, and a usual one within a datagram.
const (
	mostQuiet   = 8
	mostSettled = 64
	// Friends may each have other names from earlier boots, and none of those may be dropped.
	mostRepeated = 8 * mostSettled
)

// gistBegins ends a list for earlier releases, which have met the format's guard by then.
const gistBegins = "\x00\x00the gist"

func (g *gist) add(verdict byte, letters ...mark.Run) {
	for _, run := range letters {
		if g.settled == nil {
			g.settled = map[byte]mark.Set{}
		}
		set := g.settled[verdict]
		set.Add(run)
		g.settled[verdict] = set
	}
}

// withGist leaves a list as it is if there is nothing to say.
func (s *Secrets) withGist(list string, g gist) string {
	const longest = 7 << 10
	more := g.settled[delivered].Append(g.quiet.Append([]byte(gistBegins)))
	for _, verdict := range slices.Sorted(maps.Keys(g.settled)) {
		if verdict != delivered {
			more = g.settled[verdict].Append(append(more, verdict))
		}
	}
	if len(g.quiet)+len(g.settled) == 0 || len(list)+len(more) > longest {
		return list
	}
	if r := s.open('f', []byte(list)); r.Err() == nil {
		return string(s.seal('f', append(r.Rest(), more...)))
	}
	return list
}

// cutGist undoes withGist.
func (s *Secrets) cutGist(sealed string) (list string, g gist) {
	plain, more, found := bytes.Cut(s.open('f', []byte(sealed)).Rest(), []byte(gistBegins))
	r := wire.NewReader(more)
	g.quiet = mark.ReadSet(r)
	for g.add(delivered, mark.ReadSet(r)...); r.Len() > 0; {
		g.add(r.Byte(), mark.ReadSet(r)...)
	}
	if !found || r.Close() != nil {
		return sealed, gist{}
	}
	return string(s.seal('f', plain)), g
}

// Settled is a letter's number, and the outbox's verdict on it.
type Settled struct {
	Number  mark.Mark
	Verdict byte
}

// deliveries are the letters for a gist, the oldest first. They outlast a catch-up.
type deliveries []Settled

func (d *deliveries) add(letter Settled) {
	if len(*d) < mostRepeated && !slices.Contains(*d, letter) {
		*d = append(*d, letter)
	}
}

// hearGist takes that of a friend's answer. The next mark replaces it, and so must repeat what an earlier boot has said.
func (g *Guard) hearGist(held gist) {
	for _, verdict := range slices.Sorted(maps.Keys(held.settled)) {
		for _, run := range held.settled[verdict] {
			for m := run.Mark; run.Has(m); m.Place++ {
				g.friends.delivered.add(Settled{m, verdict})
			}
		}
	}
	for i := 0; g.catchUp != nil && i < len(held.quiet); i++ {
		g.catchUp.Quiet.Add(held.quiet[i])
	}
}

// gist takes the mark that a friend is to have as Safe, or none.
func (fs *Friends) gist(safe mark.Mark) (g gist) {
	if safe.None() && len(fs.delivered) == 0 {
		return g
	}
	if c := fs.listener.copying(); fs.stance.Working() {
		r := c.row
		if r.Reached(batch.Safe, safe) {
			safe = mark.Mark{}
		}
		if safe = mark.Max(safe, r.Marked); safe.None() {
			return g
		}
		for _, b := range r.Batches[:r.Search(safe.Next())] {
			if b.Holders == 0 && !b.Judges && !b.Trims && len(g.quiet) < mostQuiet {
				g.quiet.Add(b.Run)
			}
		}
		if c.outcomeLasts != nil {
			fs.delivered = slices.DeleteFunc(fs.delivered, func(s Settled) bool { return c.settledForGood(s.Number) })
		}
	}
	for _, s := range fs.delivered {
		g.add(s.Verdict, mark.Run{Mark: s.Number, Last: s.Number.Place})
	}
	return g
}

// Settled returns letters that are known to have an outcome, though the log may have lost that.
func (c *Copier) Settled() []Settled { return slices.Clone(c.friends.delivered) }

// WatchOutcomes takes what reports whether a letter's outcome needs no gist any more.
func (c *Copier) WatchOutcomes(lasts func(number mark.Mark) bool) { c.outcomeLasts = lasts }

// CanName reports whether the marks have room for a further settled letter.
func (c *Copier) CanName() bool {
	d := &c.friends.delivered
	for len(*d) > 0 && c.outcomeLasts != nil && c.settledForGood((*d)[0].Number) {
		*d = (*d)[1:]
	}
	return len(*d) < mostSettled
}

// NoteSettled has the marks name a letter that a friend may hold, from before its outcome is Safe until that has a copy.
func (c *Copier) NoteSettled(number mark.Mark, verdict byte) {
	c.friends.delivered.add(Settled{number, verdict})
}

// settledForGood is false for a letter from before the loss, of which a half-open outbox knows nothing.
func (c *Copier) settledForGood(number mark.Mark) bool {
	return (!c.term.HalfOpen() || c.term.Own(number.Term)) && c.outcomeLasts(number)
}
