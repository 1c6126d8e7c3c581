package maillog

import (
	"cmp"
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A catch-up rules only on what it saw. A stretch of an earlier term can turn up later: at a friend that it did not know
// of, on a disk that was not mounted, or on an image. That closes the node, and the next catch-up keeps it as a tail.

// Bounds on what a term remembers of earlier ones. Cursors need a tail also once it is trimmed.
const (
	mostBoots = 128
	mostTails = 16
)

// A horizon is how far the catch-ups so far have seen the earlier terms. Earlier releases wrote none.
type horizon struct {
	ends  []end    // by term
	boots mark.Set // from place 1 to the last of each boot
	tails []tail   // the latest first
}

// An end is the last place that was seen of a term.
type end struct {
	term    mark.Term
	place   uint64
	vague   uint64 // up to this place, boots may be missing from the horizon
	doubted bool   // the term began an era, so a higher one may have come before it
}

// A tail is a stretch that turned up only after a later term had begun. It includes what its own trims replaced.
type tail struct {
	mark.Run           // of keys, whatever their boots
	in       mark.Term // that first kept it
	unplaced bool      // nothing shows that it was written before the terms in between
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

// unseen reports whether a mark is of an earlier term, and no catch-up has ruled on it.
func (t *term) unseen(m mark.Mark) bool {
	return m.Term < t.id && !keeper.IsParcel(m) && len(t.ends) > 0 && t.ends[0].term <= m.Term && t.end(m.Term).vague < m.Place && !t.boots.Has(m)
}

// waives reports whether a friend was given up after a mark's term. That is a ruling on all that it held.
func (t *term) waives(holder identity.Name, m mark.Mark) bool {
	return slices.ContainsFunc(t.waivers, func(w waiver) bool { return w.name == holder && m.Term < w.in })
}

// Late returns the term that first kept a mark, if that was not the next after its own, and otherwise 0. It also
// reports whether the mark may have been made after the terms in between.
func (l *Log) Late(m mark.Mark) (keptIn mark.Term, unplaced bool) {
	key := l.Key(m)
	for _, t := range l.state.term.tails {
		if key.Boot = t.Boot; t.Has(key) {
			return t.in, t.unplaced
		}
	}
	return 0, false
}

// Missed reports whether a key is of a stretch that some catch-up did not see.
func (l *Log) Missed(key mark.Mark) bool {
	keptIn, _ := l.Late(MarkOf(key))
	return key.Boot != 0 && (keptIn != 0 || l.state.term.unseen(MarkOf(key)))
}

// Ancestors returns the few boots before that of a key, the latest first, as far as they are known.
func (l *Log) Ancestors(key mark.Mark) (boots []uint32) {
	const most = 4
	for boot := l.boots[bootOf{key.Term, key.Boot}].parent; boot != 0 && len(boots) < most; boot = l.boots[bootOf{key.Term, boot}].parent {
		boots = append(boots, boot)
	}
	return boots
}

// Rewind takes a mark of a branch that is lost, and its Ancestors, back to where the log went another way. It returns
// any other mark as it is.
func (l *Log) Rewind(m mark.Mark, ancestors []uint32) mark.Mark {
	t := &l.state.term
	if m.Boot == 0 || OnOwnBranch(m) || !t.unseen(m) {
		return m
	}
	if i := slices.IndexFunc(t.ends, func(e end) bool { return e.doubted }); i >= 0 && t.ends[i].term < m.Term && t.end(m.Term) == (end{}) {
		return mark.Mark{Term: t.ends[i].term} // its whole term is lost, and a slow clock has put later ones below it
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

// A listing is the end of some batches that a friend has said it holds.
type listing struct {
	mark.Mark
	holder identity.Name
}

// holds reports whether a friend has listed a batch, or a later one of its boot.
func (e *evidence) holds(newest *term, f *finding) bool {
	return slices.ContainsFunc(e.held, func(l listing) bool { return f.Beside(l.Mark) && f.Last <= l.Place && !newest.waives(l.holder, l.Mark) })
}

// keepTails adds what no catch-up has ruled on to a choice. It may add a doubt.
func (e *evidence) keepTails(c *choice, unseen []*finding) {
	unseen = slices.DeleteFunc(unseen, func(f *finding) bool { return f.fetched && !e.holds(&c.newest, f) })
	for len(unseen) > 0 {
		n := 1
		for n < len(unseen) && unseen[n].Term == unseen[0].Term {
			n++
		}
		e.keepTail(c, unseen[:n])
		unseen = unseen[n:]
	}
	// A doubt since has already covered it.
	if slices.ContainsFunc(e.safe, func(m mark.Mark) bool { return c.newest.unseen(m) && c.newest.era <= m.Term && !e.found.marks.Has(m) }) {
		e.doubts("no copy is left of some mail that was saved")
	}
}

// keepTail takes the batches of one term. A term has room for two branches, so any third is lost.
func (e *evidence) keepTail(c *choice, all []*finding) {
	newest, boots, tip := &c.newest, e.found.boots, all[len(all)-1]
	list := slices.DeleteFunc(slices.Clone(all), func(f *finding) bool { return !boots.leadsTo(f.End(), tip.End()) })
	fork, end := Fork{term: tip.Term, place: list[0].Place}, newest.end(tip.Term).place
	for _, f := range list {
		fork.boots = append(fork.boots, f.Boot)
	}
	unplaced := false
	for m := tip.End(); newest.unseen(m); m = boots.before(m) {
		birth, born := boots[bootOf{m.Term, m.Boot}]
		fork.boots = append(fork.boots, m.Boot)
		if last := newest.lastOf(m.Term, m.Boot); last > 0 {
			fork.place = min(fork.place, last+1)
			break
		}
		if unplaced = !tip.fetched && !e.sign.atBoot; !born || birth.place > m.Place {
			break
		}
		m.Place, fork.place = birth.place, min(fork.place, birth.place)
	}
	whole, keys := len(list) == len(all), mark.Run{Mark: mark.Mark{Term: tip.Term, Place: end + 1, Boot: tip.Boot}, Last: tip.Last}
	switch {
	case fork.place > end:
	case slices.ContainsFunc(newest.forks, func(f Fork) bool { return f.term == tip.Term }):
		whole, list = false, nil
	default:
		fork.boots = slices.Compact(slices.Sorted(slices.Values(fork.boots)))
		c.proposal.forks, unplaced = append(c.proposal.forks, fork), true
		keys.Place, keys.Last = fork.place+ownBranch, tip.Last+ownBranch
	}
	for i, f := range list {
		before := boots.before(f.Mark)
		whole = whole && (!newest.unseen(before) || i > 0 && list[i-1].End() == before)
		// With no doubt since, what no friend has was never Safe.
		if c.kept = append(c.kept, f); !e.holds(newest, f) && newest.era <= f.Term {
			c.proposal.unsafe.Add(f.Run)
		}
	}
	if list != nil {
		c.proposal.tails = append(c.proposal.tails, tail{keys, c.proposal.id, unplaced})
	}
	if !whole {
		e.doubts("only a part is left of some mail that turned up late")
	}
}

// widen notes in the proposal how far it has seen the earlier terms.
func (e *evidence) widen(c *choice) {
	newest, t := &c.newest, &c.proposal
	t.ends, t.boots = slices.Clone(newest.ends), slices.Clone(newest.boots)
	t.see(mark.Mark{Term: newest.id}).doubted = newest.era == newest.id && newest.id != mark.FirstTerm(newest.id.Generation())
	var news []mark.Mark
	for _, f := range e.found.list {
		news = append(news, f.End())
	}
	for _, l := range e.held { // also what could not be fetched, or it would close the node again and again
		news = append(news, l.Mark)
	}
	for boot, birth := range e.found.boots {
		news = append(news, mark.Mark{Term: boot.term, Place: birth.place, Boot: boot.boot}, mark.Mark{Term: boot.term, Place: birth.place - 1, Boot: birth.parent})
	}
	for _, m := range news {
		if m.Place == 0 || m.Term != newest.id && !newest.unseen(m) {
			continue
		}
		// If a boot's birth is lost, so are the names of those before it.
		_, born := e.found.boots[bootOf{m.Term, m.Boot}]
		if end := t.see(m); !born && newest.lastOf(m.Term, m.Boot) == 0 {
			end.vague = max(end.vague, m.Place)
		}
	}
	if oldest := slices.SortedFunc(slices.Values(t.boots), func(a, b mark.Run) int { return a.End().Compare(b.End()) }); len(oldest) > mostBoots {
		for _, run := range oldest[:len(oldest)-mostBoots] {
			end := t.see(run.End())
			end.vague, t.boots = max(end.vague, run.Last), slices.DeleteFunc(t.boots, func(r mark.Run) bool { return r == run })
		}
	}
	t.tails = slices.Concat(t.tails, newest.tails[:min(len(newest.tails), mostTails)])
}

func (h *horizon) append(b []byte) []byte {
	b = binary.AppendUvarint(h.boots.Append(b), uint64(len(h.ends)))
	for _, e := range h.ends {
		b = wire.AppendBool(binary.AppendUvarint(binary.AppendUvarint(e.term.Append(b), e.place), e.vague), e.doubted)
	}
	b = binary.AppendUvarint(b, uint64(len(h.tails)))
	for _, t := range h.tails {
		b = wire.AppendBool(t.in.Append(t.Run.Append(b, mark.Mark{})), t.unplaced)
	}
	return b
}

func readHorizon(r *wire.Reader) horizon {
	h := horizon{boots: mark.ReadSet(r)}
	for range r.Int(r.Len()) {
		h.ends = append(h.ends, end{mark.ReadTerm(r), r.Uvarint(), r.Uvarint(), r.Bool()})
	}
	for range r.Int(r.Len()) {
		h.tails = append(h.tails, tail{mark.ReadRun(r, mark.Mark{}), mark.ReadTerm(r), r.Bool()})
	}
	return h
}
