package maillog

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
)

// This file has a catch-up's part in what horizon.go describes.

// A listing is what a friend has said it holds.
type listing struct{ mark.Set }

// holds reports whether a friend has listed a batch.
func (e *evidence) holds(f *finding) bool {
	return slices.ContainsFunc(e.held, func(l listing) bool { return l.Has(f.Mark) })
}

// keepTails adds what no catch-up has ruled on to a choice. It may add a doubt.
func (e *evidence) keepTails(c *choice, unseen []*finding) {
	fills := func(f *finding) bool { return c.newest.holes.Has(f.End()) }
	c.noteCarried(unseen, fills)
	for _, f := range unseen {
		if fills(f) {
			e.keepLate(c, f)
			c.noteLate(f.Run, f.Run, c.newest.missingSince(f.End()))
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
	if slices.ContainsFunc(slices.Concat(e.safe, e.erased), func(m mark.Mark) bool { return c.newest.unseen(m) && c.newest.era <= m.Term && !e.found.marks.Has(m) }) {
		e.doubts(noCopyLeft)
	}
}

// lastBranch splits the batches of one term into those that lead to the last, and the others.
func (g lineage) lastBranch(all []*finding) (b branch, list, others []*finding) {
	for _, f := range all {
		if g.leadsTo(f.End(), all[len(all)-1].End()) {
			list, b.boots = append(list, f), append(b.boots, f.Boot)
		} else {
			others = append(others, f)
		}
	}
	b.term, b.place = list[0].Term, list[0].Place
	return b, list, others
}

// keepBranch keeps batches that turned up late beside others of their term, if that has keys left.
func (e *evidence) keepBranch(c *choice, b branch, list []*finding) (kept bool) {
	t := &c.proposal
	if t.forks.count(b.term) == mostBranches {
		return false
	}
	b.boots = slices.Compact(slices.Sorted(slices.Values(b.boots)))
	t.forks = append(t.forks, b)
	last := t.key(list[len(list)-1].End())
	first := mark.Mark{Term: b.term, Place: last.Place - MarkOf(last).Place + b.place, Boot: last.Boot}
	e.keepStretch(c, list, mark.Run{Mark: first, Last: last.Place}, true)
	return true
}

func (e *evidence) keepStretch(c *choice, list []*finding, keys mark.Run, unplaced bool) {
	for _, f := range list {
		e.keepLate(c, f)
	}
	c.proposal.tails = append(c.proposal.tails, tail{Run: keys, in: c.proposal.id, unplaced: unplaced})
}

// keepTail takes the batches of one term.
func (e *evidence) keepTail(c *choice, all []*finding) {
	newest, boots, tip := &c.newest, e.found.boots, all[len(all)-1]
	fork, list, others := boots.lastBranch(all)
	unplaced, m := false, tip.End()
	for ; newest.unseen(m); m = boots.before(m) {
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
	if newest.forks.index(m) >= 0 {
		fork.boots = append(fork.boots, offABranch)
	}
	whole := len(others) == 0
	for i, f := range list {
		before := boots.before(f.Mark)
		whole = whole && (!newest.unseen(before) || i > 0 && list[i-1].End() == before)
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
	if !whole && newest.era <= tip.Term { // else a doubt since has already covered it
		e.doubts("only a part is left of some mail that turned up late")
	}
}

// noteCarried is for the records that late trims carry, which have their first marks. The log has had those that lie in a
// kept batch. With no holes it has had all that it has seen, since other trims have carried them.
func (c *choice) noteCarried(late []*finding, fills func(*finding) bool) {
	t, had := &c.newest, marksOf(c.kept)
	for _, run := range t.kept {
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
				case t.unseen(gap.End()):
					c.noteLate(f.Run, gap, 0)
				}
			}
		}
	}
}

// noteLate adds marks that a batch has brought to the proposal's tail for all that went missing in the same term.
func (c *choice) noteLate(batch, marks mark.Run, since mark.Term) {
	tails := &c.proposal.tails
	i := slices.IndexFunc(*tails, func(t tail) bool { return t.holes != nil && t.since == since })
	if i < 0 {
		i, *tails = len(*tails), append(*tails, tail{Run: batch, since: since, in: c.proposal.id})
	}
	(*tails)[i].holes.Add(marks)
}

func (e *evidence) keepLate(c *choice, f *finding) {
	// With no doubt since, what no friend has was never Safe.
	if c.kept = append(c.kept, f); !e.holds(f) && c.newest.era <= f.Term || c.newest.unsafe.Has(f.Mark) {
		c.proposal.unsafe.Add(f.Run)
	}
}

// noteHoles finds what is missing of the newest term and of what that kept, and is not replaced or counts again. What a
// friend has listed and could not give is no hole, or it would close the node again and again.
func (e *evidence) noteHoles(c *choice, replaced func(mark.Mark) bool, revived mark.Set) {
	known, expected := slices.Clone(e.found.marks), slices.Clone(c.newest.kept)
	for _, l := range e.held {
		for _, run := range l.Set {
			known.Add(run)
		}
	}
	for _, run := range c.proposal.boots {
		if run.Term == c.newest.id {
			run.Place = max(1, e.found.boots[bootOf{run.Term, run.Boot}].place)
			expected.Add(run)
		}
	}
	for _, run := range expected {
		for gap := range known.Gaps(run) {
			if !replaced(gap.End()) {
				c.proposal.holes.Add(unreplaced(gap, replaced))
			}
		}
	}
	for _, run := range revived {
		for missing := range known.Gaps(run) {
			for gap := range c.newest.holes.Gaps(missing) {
				c.proposal.holes.Add(gap)
			}
		}
	}
	fresh, old := slices.Clone(c.proposal.holes), false
	if fresh != nil {
		c.proposal.since = c.proposal.id
	}
	for _, run := range c.newest.unsafe { // it is still so if it turns up
		for gap := range known.Gaps(run) {
			if !replaced(gap.End()) {
				c.proposal.unsafe.Add(gap)
			}
		}
	}
	for _, run := range c.newest.holes[max(0, len(c.newest.holes)-mostHoles):] {
		for gap := range known.Gaps(run) {
			c.proposal.holes.Add(gap)
			c.proposal.since, old = c.newest.since, true
		}
	}
	if old {
		c.proposal.younger = c.newest.younger[:min(len(c.newest.younger), mostTails)]
	}
	if old && fresh != nil {
		c.proposal.younger = slices.Concat([]tail{{holes: fresh, since: c.proposal.id}}, c.proposal.younger)
	}
}

// widen notes in the proposal how far it has seen the earlier terms.
func (e *evidence) widen(c *choice) {
	newest, t := &c.newest, &c.proposal
	t.ends, t.boots = slices.Clone(newest.ends), slices.Clone(newest.boots)
	t.see(mark.Mark{Term: newest.id})
	var news []mark.Mark
	for _, f := range e.found.list {
		news = append(news, f.End())
	}
	for _, l := range e.held { // also what could not be fetched, or it would close the node again and again
		for _, run := range l.Set {
			if !keeper.IsParcel(run.Mark) {
				news = append(news, run.End())
			}
		}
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
		seen := t.see(m)
		seen.stray = seen.stray || m.Term != newest.id && !slices.ContainsFunc(newest.ends, func(e end) bool { return e.term == m.Term })
		if !born && newest.lastOf(m.Term, m.Boot) == 0 {
			seen.vague = max(seen.vague, m.Place)
		}
	}
	if oldest := slices.SortedFunc(slices.Values(t.boots), func(a, b mark.Run) int { return a.End().Compare(b.End()) }); len(oldest) > mostBoots {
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
