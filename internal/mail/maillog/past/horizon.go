package past

import (
	"cmp"
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A catch-up rules only on what it saw. A stretch of an earlier term can turn up later: at a friend that it did not know
// of, on a disk that was not mounted, or on an image. That closes the node, and the next catch-up keeps it as a tail.

// Bounds on what a term remembers of earlier ones. Cursors need a tail also once it is trimmed.
const (
	mostBoots = 128
	mostTails = 32
	mostHoles = 256 // besides those that it has found itself
)

// A horizon is how far the catch-ups so far have seen the earlier terms. Earlier releases wrote none.
type horizon struct {
	ends  []end    // by term
	boots mark.Set // from place 1 to the last of each boot
	holes mark.Set // among those: neither found nor replaced
	tails []tail   // the latest first

	since   mark.Term // no term before it had any of the holes; 0 if that is not known
	younger []tail    // the holes that are known to be from a later term on, the latest first

	shortfall shortfall
}

// missingSince returns a term before which the log had a mark that is in a hole.
func (h *horizon) missingSince(m mark.Mark) mark.Term {
	if i := slices.IndexFunc(h.younger, func(t tail) bool { return t.holes.Has(m) }); i >= 0 {
		return h.younger[i].since
	}
	return h.since
}

// holesOlderThan reports whether a term is known to have had every hole already.
func (h *horizon) holesOlderThan(term mark.Term) bool {
	younger := func(t tail) bool { return term < t.since }
	return len(h.holes) == 0 || h.since != 0 && h.since <= term && !slices.ContainsFunc(h.younger, younger)
}

// strayEnd is a flag. A lower one was once written, and is skipped.
const strayEnd = 2

// An end is the last place that was seen of a term.
type end struct {
	term  mark.Term
	place uint64
	vague uint64 // up to this place, boots may be missing from the horizon
	stray bool   // it is not known what that term had
}

// A tail is a stretch that turned up only after a later term had begun. It includes what its own trims carry.
type tail struct {
	mark.Run           // of keys, whatever their boots
	holes    mark.Set  // or else these marks
	since    mark.Term // the terms before it had those marks
	in       mark.Term // that first kept it
	unplaced bool      // nothing shows that it was written before the terms in between
}

func (t *tail) has(key mark.Mark) bool {
	m := batch.MarkOf(key)
	key.Boot = t.Boot
	return t.holes == nil && t.Has(key) || t.holes.Has(m)
}

func (h *horizon) end(of mark.Term) end {
	if i := slices.IndexFunc(h.ends, func(e end) bool { return e.term == of }); i >= 0 {
		return h.ends[i]
	}
	return end{}
}

// lastOf returns the last place that was seen of a boot, or 0.
func (h *horizon) lastOf(term mark.Term, boot uint32) uint64 {
	gap, _ := h.boots.Gap(mark.Run{Mark: mark.Mark{Term: term, Place: 1, Boot: boot}, Last: mark.MaxPlace})
	return gap.Place - 1
}

func (h *horizon) see(m mark.Mark) *end {
	i, found := slices.BinarySearchFunc(h.ends, m.Term, func(e end, of mark.Term) int { return cmp.Compare(e.term, of) })
	if !found {
		h.ends = slices.Insert(h.ends, i, end{term: m.Term})
	}
	if m.Place > 0 {
		h.boots.Add(mark.Run{Mark: mark.Mark{Term: m.Term, Place: 1, Boot: m.Boot}, Last: m.Place})
	}
	h.ends[i].place = max(h.ends[i].place, m.Place)
	return &h.ends[i]
}

// Unseen reports whether a mark is of an earlier term, and no catch-up has ruled on it.
func (t *Term) Unseen(m mark.Mark) bool {
	if t.HalfOpen() && !t.Own(m.Term) { // it rules on none of those, and nothing is lacking from its own log
		return false
	}
	return t.holes.Has(m) || m.Term < t.ID && !keeper.IsParcel(m) && len(t.ends) > 0 && t.ends[0].term <= m.Term && t.end(m.Term).vague < m.Place && !t.boots.Has(m)
}

// HasHoleAfter reports whether the log is known to lack a later record than that, and to have one that is later still.
func (t *Term) HasHoleAfter(m mark.Mark) bool {
	return slices.ContainsFunc(t.holes, func(hole mark.Run) bool { return m.Less(hole.End()) })
}

// HasUnseen is like unseen, for any mark of a run.
func (t *Term) HasUnseen(run mark.Run) bool {
	gap, found := t.holes.Gap(run)
	return !found || gap != run || t.Unseen(run.End())
}

// Late returns the term that first kept a mark, if that was not the next after its own, and otherwise 0. It also
// reports whether the mark may have been made after the terms in between.
func (t *Term) Late(m mark.Mark) (keptIn mark.Term, unplaced bool) {
	key := t.Key(m)
	for _, late := range t.tails {
		if late.has(key) {
			return late.in, late.unplaced
		}
	}
	return 0, false
}

// Lacked reports whether a key that turned up late was missing in a term after its own. So was all from before the loss, in
// a half-open term.
func (t *Term) Lacked(in mark.Term, key mark.Mark) bool {
	if h := t.half(in); h != nil {
		return key.Term < in && !h.has(key)
	}
	return key.Term < in && slices.ContainsFunc(t.tails, func(late tail) bool { return late.since <= in && in < late.in && late.has(key) })
}

// Carried reports whether a late trim of a term has brought a key of an earlier one, which that term had from its start.
func (t *Term) Carried(in mark.Term, key mark.Mark) bool {
	return key.Term < in && slices.ContainsFunc(t.tails, func(late tail) bool { return late.holes != nil && late.Term == in && late.has(key) })
}

// WentOnWithout reports whether the log may have records that were made while a key that turned up late was missing.
// It has none if the key only outlived the record of its term, and came back in the next catch-up.
func (t *Term) WentOnWithout(key mark.Mark) bool {
	keptIn, unplaced := t.Late(batch.MarkOf(key))
	return unplaced || len(t.ends) == 0 || key.Term < t.ends[0].term || t.forks.count(key.Term) > 0 ||
		slices.ContainsFunc(t.ends, func(e end) bool {
			return key.Term < e.term && (e.term < keptIn || e.stray) && e.place > 0 && !t.Carried(e.term, key)
		})
}

// KnewAsMuch reports whether the log, when it made a mark, had each earlier record that it had at a later mark.
func (t *Term) KnewAsMuch(m, later mark.Mark) bool {
	inLine := func(id mark.Term) bool { return id == t.ID || t.descends(id) }
	regained := func(late tail) bool {
		return m.Term < late.in && late.in <= later.Term && (late.Term < m.Term || len(late.holes) > 0 && late.holes[0].Term < m.Term)
	}
	return t.Key(m).Less(t.Key(later)) && t.forks.count(m.Term) == 0 &&
		(m.Term == later.Term || inLine(m.Term) && inLine(later.Term) && !slices.ContainsFunc(t.tails, regained))
}

// descends reports whether the log has come from a term, so that its tails say all that was missing there.
func (t *Term) descends(from mark.Term) bool {
	if t.HalfOpen() {
		return from < t.ID && t.Own(from)
	}
	if len(t.ends) == 0 || from < t.ends[0].term { // of earlier releases
		return from < t.ID
	}
	return slices.ContainsFunc(t.ends, func(e end) bool { return e.term == from && !e.stray })
}

// Stray reports whether an earlier term is one that the log has not come from.
func (t *Term) Stray(id mark.Term) bool { return !t.descends(id) }

// BootsInLine returns a mark of each known boot, but for terms that have forked or are stray. Among those, a higher
// mark is a later one. It takes the boots of this term.
func (t *Term) BootsInLine(present Lineage) (boots []mark.Mark) {
	for boot := range present {
		boots = append(boots, mark.Mark{Term: boot.term, Boot: boot.boot})
	}
	for _, run := range t.boots {
		boots = append(boots, run.Mark)
	}
	return slices.DeleteFunc(boots, func(m mark.Mark) bool { return m.Term != t.ID && (t.Stray(m.Term) || t.forks.count(m.Term) > 0) })
}

// Had reports whether the log had, in that term, a key that it has now. If that is not known, it did not.
func (t *Term) Had(in mark.Term, key mark.Mark) bool {
	switch h := t.half(in); {
	case h != nil:
		return h.has(key)
	case in == t.ID || in == key.Term:
		return true
	case t.descends(in):
		return !t.Lacked(in, key)
	}
	// A term that has turned up late has brought what it had.
	keptIn, _ := t.Late(batch.MarkOf(key))
	return slices.ContainsFunc(t.tails, func(late tail) bool { return late.Term == in && late.in == keptIn })
}

// HadAll reports whether Had is true of all keys that are not of a later term.
func (t *Term) HadAll(in mark.Term) bool {
	if t.half(in) != nil {
		return t.HalfOpen()
	}
	return in == t.ID || t.descends(in) && !slices.ContainsFunc(t.tails, func(late tail) bool { return in < late.in })
}

// HasAllUpTo reports whether a key is of an earlier term, and the log has all that it had in that term up to the key.
func (t *Term) HasAllUpTo(key mark.Mark) bool {
	if key.Term >= t.ID {
		return false
	}
	end := t.end(key.Term)
	return key.Place <= end.place && end.vague == 0 && !end.stray && t.holesOlderThan(key.Term) &&
		!slices.ContainsFunc(t.tails, func(late tail) bool { return late.Term == key.Term }) &&
		t.forks.count(key.Term) == 0
}

// Start encodes what the term began with, as if it had that id. It is nil if that was nothing.
func (t *Term) Start(id mark.Term) []byte {
	if len(t.Kept) == 0 {
		return nil
	}
	start := Term{ID: id, Kept: t.Kept, Unsafe: t.Unsafe, forks: t.forks}
	return t.replaced.Append(start.Append(nil))
}

// Rewind takes a mark of a branch that is lost, and its Ancestors, back to where the log went another way. It returns
// any other mark as it is.
func (t *Term) Rewind(m mark.Mark, ancestors []uint32) mark.Mark {
	if m.Boot == 0 || batch.OnOwnBranch(m) || !t.Unseen(m) {
		return m
	}
	for _, boot := range append([]uint32{m.Boot}, ancestors...) {
		switch last := t.lastOf(m.Term, boot); {
		case last == 0:
		case last < min(m.Place, t.end(m.Term).place):
			return mark.Mark{Term: m.Term, Place: last, Boot: boot}
		default:
			return m
		}
	}
	return m
}

// JustBefore reports whether a mark is of the term before this one, and each cursor can show whether it passed it there.
// It takes whether the node knew of its loss from its start on.
func (t *Term) JustBefore(m mark.Mark, knewOfIt bool) bool {
	if len(t.ends) == 0 || t.ends[len(t.ends)-1].term != m.Term || t.forks.count(m.Term) > 0 {
		return false
	}
	// A boot of which nothing was found may be on another branch, if the node has worked on an old disk.
	return t.descends(m.Term) && (t.lastOf(m.Term, m.Boot) > 0 || knewOfIt) && t.Rewind(m, nil) == m
}

func (h *horizon) append(b []byte) []byte {
	b = binary.AppendUvarint(h.boots.Append(b), uint64(len(h.ends)))
	for _, e := range h.ends {
		b = append(binary.AppendUvarint(binary.AppendUvarint(e.term.Append(b), e.place), e.vague), wire.Bit(e.stray, strayEnd))
	}
	b = binary.AppendUvarint(b, uint64(len(h.tails)))
	for _, t := range h.tails {
		b = wire.AppendBool(t.in.Append(t.Run.Append(b, mark.Mark{})), t.unplaced)
	}
	b = h.holes.Append(b)
	for _, t := range h.tails {
		b = t.holes.Append(b)
	}
	b = h.since.Append(b)
	for _, t := range h.tails {
		b = t.since.Append(b)
	}
	for _, t := range h.younger {
		b = t.holes.Append(t.since.Append(b))
	}
	return h.shortfall.append(append(b, 0)) // no hole is from term 0 on
}

func readHorizon(r *wire.Reader) horizon {
	h := horizon{boots: mark.ReadSet(r)}
	for range r.Int(r.Len()) {
		h.ends = append(h.ends, end{mark.ReadTerm(r), r.Uvarint(), r.Uvarint(), r.Byte()&strayEnd != 0})
	}
	for range r.Int(r.Len()) {
		h.tails = append(h.tails, tail{Run: mark.ReadRun(r, mark.Mark{}), in: mark.ReadTerm(r), unplaced: r.Bool()})
	}
	h.holes = mark.ReadSet(r)
	for i := range h.tails {
		h.tails[i].holes = mark.ReadSet(r)
	}
	if r.Len() > 0 {
		h.since = mark.ReadTerm(r)
		for i := range h.tails {
			h.tails[i].since = mark.ReadTerm(r)
		}
	}
	for r.Len() > 0 {
		since := mark.ReadTerm(r)
		if since == 0 {
			h.shortfall = readShortfall(r)
			break
		}
		h.younger = append(h.younger, tail{since: since, holes: mark.ReadSet(r)})
	}
	return h
}
