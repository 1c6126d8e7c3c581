package state

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A disk with older rows can come back at any time, so no tombstone ends with time or for lack of room. One ends only when
// a later one hides all that it does. They stay bounded because each takes the place of a row, and new rows are refused
// while there are too many: see Quota.Tombstones and Owner.

// A tombstone is a deletion, and the record that has it.
type tombstone struct {
	deletion
	record mark.Mark
	size   int
}

func (t *tombstone) usage() usage {
	return usage{t.size + maillog.RecordOverhead, 64 + 8*word + rounded(len(t.name)) + t.stamp.memory() + 24*(1+cap(t.spared))}
}

// tombstones are in the order of their keys, so each comes just before those that it includes.
type tombstones struct {
	all           *btree.BTreeG[*tombstone]
	prefixLengths [MaxName + 1]bool // that any has had
	counts        map[key]int       // of each owner and table, under the empty name
	owners        int               // of those that cover one
	usage         usage
}

func newTombstones() tombstones {
	return tombstones{counts: map[key]int{}, all: newTree(func(a, b *tombstone) bool {
		return cmp.Or(cmp.Compare(a.owner, b.owner), cmp.Compare(a.table, b.table), strings.Compare(a.name, b.name), cmp.Compare(a.scope, b.scope), a.record.Compare(b.record)) < 0
	})}
}

func (ts *tombstones) add(t *tombstone) {
	ts.all.Set(t)
	ts.prefixLengths[len(t.name)] = ts.prefixLengths[len(t.name)] || t.scope == namePrefix
	ts.count(t, 1)
}

func (ts *tombstones) remove(t *tombstone) {
	ts.all.Delete(t)
	ts.count(t, -1)
}

func (ts *tombstones) count(t *tombstone, times int) {
	ts.usage.add(t.usage(), times)
	if k := (key{t.owner, t.table, ""}); t.scope == wholeOwner {
		ts.owners += times
	} else if ts.counts[k] += times; ts.counts[k] == 0 {
		delete(ts.counts, k)
	}
}

// in counts those in the table of a key's owner.
func (ts *tombstones) in(k key) int { return ts.counts[key{k.owner, k.table, ""}] }

// from returns those from the start of a span on, for as long as they are such.
func (ts *tombstones) from(s span, such func(span) bool) (found []*tombstone) {
	ts.all.Ascend(&tombstone{deletion: deletion{span: s}}, func(t *tombstone) bool {
		if !such(t.span) {
			return false
		}
		found = append(found, t)
		return true
	})
	return found
}

// of returns those with just that span. There are several only if none knew of the others.
func (ts *tombstones) of(s span) []*tombstone {
	return ts.from(s, func(other span) bool { return other == s })
}

// within returns those that a span includes.
func (ts *tombstones) within(s span) []*tombstone { return ts.from(s, s.includes) }

// over yields those that have a key in their spans.
func (ts *tombstones) over(k key) iter.Seq[*tombstone] {
	return func(yield func(*tombstone) bool) {
		try := func(s span) bool {
			return !slices.ContainsFunc(ts.of(s), func(t *tombstone) bool { return !yield(t) })
		}
		if ts.owners > 0 && !try(span{key{owner: k.owner}, wholeOwner}) || ts.in(k) == 0 {
			return
		}
		for n := range len(k.name) + 1 {
			if ts.prefixLengths[n] && !try(span{key{k.owner, k.table, k.name[:n]}, namePrefix}) {
				return
			}
		}
		try(span{k, oneKey})
	}
}

// supersedes reports whether one tombstone hides all that another does.
func (x *index) supersedes(t, other *tombstone) bool {
	if !t.includes(other.span) || other.purges && !t.purges {
		return false
	}
	if slices.ContainsFunc(t.spared, func(born mark.Mark) bool { return other.hides(x.history, &stamp{at: born}, KeepWins) }) {
		return false
	}
	if t.at == other.at { // see Store.extendDeletions
		return len(t.boots) > len(other.boots)
	}
	unnamed := func(term mark.Term) bool { return term != t.at.Term && !slices.Contains(t.terms, term) }
	unnamedBoot := func(boot uint32) bool { return boot != t.at.Boot && !slices.Contains(t.boots, boot) }
	// It is not enough that it names the other's boot. It may be on an image of an earlier term, and so miss what that one hides.
	return precedes(x.history, other.at, &stamp{at: t.at, terms: t.terms}) && !slices.ContainsFunc(other.terms, unnamed) && !slices.ContainsFunc(other.boots, unnamedBoot) &&
		(other.at.Term == t.at.Term || !slices.Contains(other.terms, t.at.Term))
}

// hiders yields the tombstones that hide a birth of a key.
func (x *index) hiders(k key, birth *stamp, bias Bias) iter.Seq[*tombstone] {
	return func(yield func(*tombstone) bool) {
		for t := range x.tombstones.over(k) {
			if t.hides(x.history, birth, bias) && !x.outlives(birth, bias, t) && !yield(t) {
				return
			}
		}
	}
}

// outlives reports whether a grant is later than a tombstone that it does not name. That counts only for one that was made while
// half open, and so by a caller who knew that the past was missing. On an image, it may rest on what the tombstone has ended.
func (x *index) outlives(birth *stamp, bias Bias, t *tombstone) bool {
	return bias == DeleteWins && t.at.Boot != birth.at.Boot && x.madeLater != nil && x.madeLater(birth.at, t.at)
}

// hidesBirth reports whether there is any.
func (x *index) hidesBirth(k key, birth *stamp, bias Bias) bool {
	for range x.hiders(k, birth, bias) {
		return true
	}
	return false
}

// hidesAll reports whether each of a write's births is hidden, and whether its text must then be purged.
func (x *index) hidesAll(k key, births []stamp, bias Bias) (hidden, erased bool) {
	for i := range births {
		hidden = false
		for t := range x.hiders(k, &births[i], bias) {
			hidden, erased = true, erased || t.purges
		}
		if !hidden {
			return false, false
		}
	}
	return hidden, erased
}

// hidden is hidesAll for a record that is about to leave the index. It notes that for the purge.
func (x *index) hidden(k key, record mark.Mark, births []stamp, bias Bias) bool {
	hidden, erased := x.hidesAll(k, births, bias)
	if erased {
		x.erasedUpTo = mark.Max(x.erasedUpTo, x.history.Key(record))
	}
	return hidden
}
