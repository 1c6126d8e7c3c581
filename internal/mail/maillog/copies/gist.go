package copies

import (
	"bytes"
	"slices"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A gist says a little of the batches for which a mark stands in. All of it stays true for good. It is sealed at the end of
// the list of friends, which keepers of every release store with the mark, and need no room for.
type gist struct {
	quiet     mark.Set // batches with no verdict
	delivered mark.Set // letters that have a copy, while their outcomes have none
}

// These keep a list within what a keeper stores, and a usual one within a datagram.
const (
	mostQuiet     = 8
	mostDelivered = 64
)

// gistBegins ends a list for earlier releases, which have met the format's guard by then.
const gistBegins = "\x00\x00the gist"

// withGist leaves a list as it is if there is nothing to say.
func (s *Secrets) withGist(list string, g gist) string {
	const longest = 7 << 10
	more := g.delivered.Append(g.quiet.Append([]byte(gistBegins)))
	if len(g.quiet)+len(g.delivered) == 0 || len(list)+len(more) > longest {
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
	if g = (gist{mark.ReadSet(r), mark.ReadSet(r)}); !found || r.Close() != nil {
		return sealed, gist{}
	}
	return string(s.seal('f', plain)), g
}

// deliveries are the letters for a gist, the oldest first. They outlast a catch-up.
type deliveries []mark.Mark

func (d *deliveries) add(number mark.Mark) {
	if len(*d) < mostDelivered && !slices.Contains(*d, number) {
		*d = append(*d, number)
	}
}

// hearGist takes that of a friend's answer. The next mark replaces it, and so must repeat what an earlier boot has said.
func (g *Guard) hearGist(held gist) {
	for _, run := range held.delivered {
		for m := run.Mark; run.Has(m); m.Place++ {
			g.friends.delivered.add(m)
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
	if c := fs.listener.copying(); fs.stance.phase == open {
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
			fs.delivered = slices.DeleteFunc(fs.delivered, c.outcomeLasts)
		}
	}
	for _, number := range fs.delivered {
		g.delivered.Add(mark.Run{Mark: number, Last: number.Place})
	}
	return g
}

// Deliveries returns letters that are known to have been delivered, though the log may have lost that.
func (c *Copier) Deliveries() []mark.Mark { return slices.Clone(c.friends.delivered) }

// WatchOutcomes takes what reports whether a letter's outcome needs no gist any more.
func (c *Copier) WatchOutcomes(lasts func(number mark.Mark) bool) { c.outcomeLasts = lasts }

// NoteDelivered is for a letter that a friend may hold, before its outcome is Safe.
func (c *Copier) NoteDelivered(number mark.Mark) {
	d := &c.friends.delivered
	for len(*d) > 0 && c.outcomeLasts != nil && c.outcomeLasts((*d)[0]) {
		*d = (*d)[1:]
	}
	d.add(number)
}
