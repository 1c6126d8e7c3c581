package past

import (
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
)

// This file has a catch-up's part in what horizon.go describes.

// A Listing is what a friend has said it holds.
type Listing struct {
	mark.Set
	Holder identity.Name
	lapsed bool
}

// Lapse is for a friend that went away before it could give all that it had listed. The catch-up does not rule on the rest.
func (e *Evidence) Lapse(holder identity.Name) {
	for i := range e.Held {
		e.Held[i].lapsed = e.Held[i].lapsed || e.Held[i].Holder == holder
	}
}

// offered returns what friends have listed, and have had the chance to give.
func (e *Evidence) offered() (runs []mark.Run) {
	for _, l := range e.Held {
		if !l.lapsed {
			runs = append(runs, l.Set...)
		}
	}
	return runs
}

// holds reports whether a friend has listed a batch.
func (e *Evidence) holds(f *Finding) bool {
	return slices.ContainsFunc(e.Held, func(l Listing) bool { return l.Has(f.Mark) })
}

// keepTails adds what no catch-up has ruled on to a choice. It may add a doubt.
func (e *Evidence) keepTails(c *Choice, unseen []*Finding) {
	fills := func(f *Finding) bool { return c.Newest.holes.Has(f.End()) }
	c.noteCarried(unseen, fills)
	for _, f := range unseen {
		if fills(f) {
			e.keepLate(c, f)
			c.noteLate(f.Run, f.Run, c.Newest.missingSince(f.End()))
		}
	}
	for unseen = slices.DeleteFunc(unseen, fills); len(unseen) > 0; {
		n := 1
		for n < len(unseen) && unseen[n].Term == unseen[0].Term {
			n++
		}
		e.keepTail(c, unseen[:n])
		unseen = unseen[n:]
	}
	// A doubt since has already covered it.
	missing := func(m mark.Mark) bool {
		return c.Newest.Unseen(m) && c.Newest.Era <= m.Term && !c.Newest.quiet.Has(m) && !e.Found.Marks.Has(m)
	}
	if slices.ContainsFunc(slices.Concat(e.Safe, e.Erased), missing) {
		e.Doubts(NoCopyLeft)
	}
}

// lastBranch splits the batches of one term into those that lead to the last, and the others.
func (g Lineage) lastBranch(all []*Finding) (b branch, list, others []*Finding) {
	for _, f := range all {
		if g.LeadsTo(f.End(), all[len(all)-1].End()) {
			list, b.boots = append(list, f), append(b.boots, f.Boot)
		} else {
			others = append(others, f)
		}
	}
	b.term, b.place = list[0].Term, list[0].Place
	return b, list, others
}

// keepBranch keeps batches that turned up late beside others of their term, if that has keys left.
func (e *Evidence) keepBranch(c *Choice, b branch, list []*Finding) (kept bool) {
	t := &c.Proposal
	if t.forks.count(b.term) == batch.MostBranches {
		return false
	}
	b.boots = slices.Compact(slices.Sorted(slices.Values(b.boots)))
	t.forks = append(t.forks, b)
	last := t.Key(list[len(list)-1].End())
	first := mark.Mark{Term: b.term, Place: last.Place - batch.MarkOf(last).Place + b.place, Boot: last.Boot}
	e.keepStretch(c, list, mark.Run{Mark: first, Last: last.Place}, true)
	return true
}

func (e *Evidence) keepStretch(c *Choice, list []*Finding, keys mark.Run, unplaced bool) {
	for _, f := range list {
		e.keepLate(c, f)
	}
	c.Proposal.tails = append(c.Proposal.tails, tail{Run: keys, in: c.Proposal.ID, unplaced: unplaced})
}

// keepTail takes the batches of one term.
func (e *Evidence) keepTail(c *Choice, all []*Finding) {
	newest, boots, tip := &c.Newest, e.Found.Boots, all[len(all)-1]
	fork, list, others := boots.lastBranch(all)
	unplaced, m := false, tip.End()
	for ; newest.Unseen(m); m = boots.before(m) {
		birth, born := boots[bootOf{m.Term, m.Boot}]
		fork.boots = append(fork.boots, m.Boot)
		if last := newest.lastOf(m.Term, m.Boot); last > 0 {
			fork.place = min(fork.place, last+1)
			break
		}
		if unplaced = !tip.Fetched && !e.Sign.AtBoot; !born || birth.place > m.Place {
			break
		}
		m.Place, fork.place = birth.place, min(fork.place, birth.place)
	}
	if newest.forks.index(m) >= 0 {
		fork.boots = append(fork.boots, offABranch)
	}
	whole := len(others) == 0
	for i, f := range list {
		before := boots.before(f.Mark)
		whole = whole && (!newest.Unseen(before) || i > 0 && list[i-1].End() == before)
	}
	if end := newest.end(tip.Term).place; fork.place > end && newest.forks.index(m) < 0 {
		e.keepStretch(c, list, mark.Run{Mark: mark.Mark{Term: tip.Term, Place: end + 1, Boot: tip.Boot}, Last: tip.Last}, unplaced)
	} else if !e.keepBranch(c, fork, list) {
		whole = false
	}
	for len(others) > 0 {
		fork, list, others = boots.lastBranch(others)
		fork.boots = append(fork.boots, offABranch) // as it may have
		e.keepBranch(c, fork, list)
	}
	if !whole && newest.Era <= tip.Term { // else a doubt since has already covered it
		e.Doubts("only a part is left of some mail that turned up late")
	}
}

// noteCarried is for the records that late trims carry, which have their first marks. The log has had those that lie in a
// kept batch. With no holes it has had all that it has seen, since other trims have carried them.
func (c *Choice) noteCarried(late []*Finding, fills func(*Finding) bool) {
	t, had := &c.Newest, marksOf(c.Kept)
	for _, run := range t.Kept {
		had.Add(run)
	}
	for _, run := range t.boots {
		if len(t.holes) == 0 {
			had.Add(run)
		}
	}
	for _, f := range late {
		for _, run := range f.carries {
			for gap := range had.Gaps(run) {
				switch {
				case fills(f):
					c.noteLate(f.Run, gap, max(f.Term+1, t.missingSince(f.End())))
				case len(t.holes) > 0:
					c.noteLate(f.Run, gap, t.since)
				case t.Unseen(gap.End()):
					c.noteLate(f.Run, gap, 0)
				}
			}
		}
	}
}

// noteLate adds marks that a batch has brought to the proposal's tail for all that one term has brought, and that went missing in the same term.
func (c *Choice) noteLate(batch, marks mark.Run, since mark.Term) {
	tails := &c.Proposal.tails
	i := slices.IndexFunc(*tails, func(t tail) bool { return t.holes != nil && t.since == since && t.Term == batch.Term })
	if i < 0 {
		i, *tails = len(*tails), append(*tails, tail{Run: batch, since: since, in: c.Proposal.ID})
	}
	(*tails)[i].holes.Add(marks)
}

func (e *Evidence) keepLate(c *Choice, f *Finding) {
	// With no doubt since, what no friend has was never Safe.
	if c.Kept = append(c.Kept, f); !e.holds(f) && c.Newest.Era <= f.Term || c.Newest.Unsafe.Has(f.Mark) {
		c.Proposal.Unsafe.Add(f.Run)
	}
}

// noteHoles finds what is missing of the newest term and of what that kept, and is not replaced or counts again. What a
// friend has listed and could not give is no hole, or it would close the node again and again.
func (e *Evidence) noteHoles(c *Choice, replaced func(mark.Mark) bool, revived mark.Set) {
	known, expected := slices.Clone(e.Found.Marks), slices.Clone(c.Newest.Kept)
	for _, run := range e.offered() {
		known.Add(run)
	}
	for _, run := range c.Proposal.boots {
		if run.Term == c.Newest.ID {
			run.Place = max(1, e.Found.Boots[bootOf{run.Term, run.Boot}].place)
			expected.Add(run)
		}
	}
	for _, run := range expected {
		for gap := range known.Gaps(run) {
			if !replaced(gap.End()) {
				c.Proposal.holes.Add(unreplaced(gap, replaced))
			}
		}
	}
	for _, run := range revived {
		for missing := range known.Gaps(run) {
			for gap := range c.Newest.holes.Gaps(missing) {
				c.Proposal.holes.Add(gap)
			}
		}
	}
	fresh, old := slices.Clone(c.Proposal.holes), false
	if fresh != nil {
		c.Proposal.since = c.Proposal.ID
	}
	for _, run := range c.Newest.Unsafe { // it is still so if it turns up
		for gap := range known.Gaps(run) {
			if !replaced(gap.End()) {
				c.Proposal.Unsafe.Add(gap)
			}
		}
	}
	for _, run := range c.Newest.holes[max(0, len(c.Newest.holes)-mostHoles):] {
		for gap := range known.Gaps(run) {
			c.Proposal.holes.Add(gap)
			c.Proposal.since, old = c.Newest.since, true
		}
	}
	if old {
		c.Proposal.younger = c.Newest.younger[:min(len(c.Newest.younger), mostTails)]
	}
	if old && fresh != nil {
		c.Proposal.younger = slices.Concat([]tail{{holes: fresh, since: c.Proposal.ID}}, c.Proposal.younger)
	}
}

// widen notes in the proposal how far it has seen the earlier terms.
func (e *Evidence) widen(c *Choice) {
	newest, t := &c.Newest, &c.Proposal
	t.ends, t.boots = slices.Clone(newest.ends), slices.Clone(newest.boots)
	t.see(mark.Mark{Term: newest.ID})
	var news []mark.Mark
	for _, f := range e.Found.List {
		news = append(news, f.End())
	}
	for _, run := range e.offered() { // also what could not be fetched, or it would close the node again and again
		if !keeper.IsParcel(run.Mark) {
			news = append(news, run.End())
		}
	}
	for boot, birth := range e.Found.Boots {
		news = append(news, mark.Mark{Term: boot.term, Place: birth.place, Boot: boot.boot}, mark.Mark{Term: boot.term, Place: birth.place - 1, Boot: birth.parent})
	}
	for _, m := range news {
		if m.Place == 0 || m.Term != newest.ID && !newest.Unseen(m) {
			continue
		}
		// If a boot's birth is lost, so are the names of those before it.
		_, born := e.Found.Boots[bootOf{m.Term, m.Boot}]
		seen := t.see(m)
		seen.stray = seen.stray || m.Term != newest.ID && !slices.ContainsFunc(newest.ends, func(e end) bool { return e.term == m.Term })
		if !born && newest.lastOf(m.Term, m.Boot) == 0 {
			seen.vague = max(seen.vague, m.Place)
		}
	}
	if oldest := sorts.Sorted(slices.Values(t.boots), func(a, b mark.Run) int { return a.End().Compare(b.End()) }); len(oldest) > mostBoots {
		for _, run := range oldest[:len(oldest)-mostBoots] {
			end := t.see(run.End())
			end.vague, t.boots = max(end.vague, run.Last), slices.DeleteFunc(t.boots, func(r mark.Run) bool { return r == run })
		}
	}
	t.tails = slices.Concat(t.tails, newest.tails[:min(len(newest.tails), mostTails)])
	for i := range t.ends {
		t.ends[i].stray = t.ends[i].stray || len(newest.tails) > mostTails && t.ends[i].term < newest.tails[mostTails].in
	}
}
