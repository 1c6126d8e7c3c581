package past

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// In doubt, a record that is not in the log may have been written all the same. But a catch-up may know just what it is
// missing, and the disk with all of that may come back. The log then has every record that followed those batches.

// A shortfall is what the catch-up that began the era was missing, if it had no other doubt.
type shortfall struct {
	known    bool
	of       mark.Term // the newest that it found
	safe     mark.Set  // the marks that it could not all reach
	regained mark.Set  // late batches, once nothing after them is missing
}

// HasAllAfter reports whether the log has every record that was acted on after that one was written there, or what replaces it.
func (t *Term) HasAllAfter(home batch.Home) bool {
	return home.Batch != nil && t.hasAllAfter(home.Batch.Mark)
}

func (t *Term) hasAllAfter(batch mark.Mark) bool {
	return batch.Term >= t.Blind() || t.shortfall.regained.Has(batch)
}

// madeUp reports whether the node's disk is of the term that fell short, and nothing of that is missing now. An older copy
// of that disk misses a mark.
func (e *Evidence) madeUp(s shortfall) bool {
	if !s.known || s.of != e.Terms[0].ID {
		return false
	}
	safe := slices.Concat(e.Safe, e.Erased)
	for _, run := range s.safe {
		safe = append(safe, run.End())
	}
	return e.HasAllOf(&e.Terms[0].Term, safe...)
}

// HasAllOf reports whether nothing is missing of what a term kept, or of its own batches up to those marks.
func (e *Evidence) HasAllOf(t *Term, safe ...mark.Mark) bool {
	h := newHistory(e.Found, t)
	return !h.missesSafe(h.whole(), safe)
}

// noteShortfall comes last in a choice.
func (e *Evidence) noteShortfall(c *Choice, madeUp bool) {
	t := &c.Proposal
	switch {
	case e.Blind: // no mark says how much is missing
		return
	case e.Doubt == "":
		t.shortfall = c.Newest.shortfall
	case !e.unmeasured:
		t.shortfall = shortfall{known: true, of: c.Newest.ID}
		for _, m := range slices.Concat(e.Safe, e.Erased) {
			if m.Term == c.Newest.ID && m.Place > 0 {
				t.shortfall.safe.Add(mark.Run{Mark: m, Last: m.Place})
			}
		}
	}
	if e.Doubt != "" || !madeUp {
		return
	}
	own := &e.Terms[0].Term
	if slices.ContainsFunc(t.forks, func(b branch) bool { return b.term >= own.Era }) {
		return
	}
	t.shortfall = shortfall{}
	for _, f := range c.Kept {
		// A trim that knew nothing of a batch has dropped the later records about it.
		trimmed := slices.ContainsFunc(t.replaced, func(run mark.Run) bool { return f.Less(run.End()) })
		if c.Newest.Unseen(f.End()) && f.Term <= own.ID && own.hasAllAfter(f.Mark) && !trimmed {
			t.shortfall.regained.Add(f.Run)
		}
	}
}

func (s *shortfall) append(b []byte) []byte {
	return s.regained.Append(s.safe.Append(s.of.Append(wire.AppendBool(b, s.known))))
}

func readShortfall(r *wire.Reader) shortfall {
	return shortfall{r.Bool(), mark.ReadTerm(r), mark.ReadSet(r), mark.ReadSet(r)}
}
