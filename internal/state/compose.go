package state

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
)

// This file makes new records from what an index has. Each takes head, which is the log's last mark with this boot.

// newStamp knows of all terms that the index has met. Its place is not known until it is logged.
func (x *index) newStamp(head mark.Mark) stamp {
	head.Place++
	return stamp{at: head, terms: x.terms}
}

func (x *index) composeDeletion(r Range, head mark.Mark) *deletion {
	d := &deletion{span: r.span, stamp: x.newStamp(head), purges: r.purges(), spared: r.spared}
	if r.like != nil {
		d.stamp = *r.like
		return d
	}
	if !r.asOf.None() { // in those formats, earlier terms are lower
		earlier, _ := slices.BinarySearch(x.terms, r.asOf.Term)
		d.stamp = stamp{at: r.asOf, terms: x.terms[:earlier:earlier]}
		return d
	}
	for _, t := range x.tombstones.within(r.span) { // so that it takes their place
		for _, boot := range t.boots {
			d.addBoot(mark.Mark{Boot: boot})
		}
	}
	x.nameBoots(d)
	d.at = mark.Mark{}
	return d
}

// nameBoots adds those without which a deletion of this boot would miss some record that the log has.
func (x *index) nameBoots(d *deletion) {
	for _, m := range x.latest {
		if !precedes(x.history, m, &d.stamp) {
			d.addBoot(m)
		}
	}
}

// extensions returns further records for deletions, if boots have turned up that have no order with them and are older.
// A node runs only one boot at a time. So all others are older than this boot, and each is older than those that went on
// from an image of its disk. Only this boot can tell the first, and a trim takes the signs of the second.
func (x *index) extensions(boot uint32, lineage past.Lineage) (all []*deletion) {
	ends, imaged := map[uint32]mark.Mark{}, map[mark.Mark][]uint32{}
	for _, m := range x.latest {
		ends[m.Boot] = mark.Max(ends[m.Boot], m)
	}
	for t := range x.tombstones.all.Scan {
		d, start := t.deletion, startOf(t.at)
		if d.boots = slices.Clip(d.boots); d.at.Boot == boot {
			x.nameBoots(&d)
		}
		if _, known := imaged[start]; !known {
			imaged[start] = lineage.Imaged(start, ends)
		}
		for _, older := range imaged[start] {
			d.addBoot(mark.Mark{Boot: older})
		}
		if len(d.boots) > len(t.boots) {
			all = append(all, &d)
		}
	}
	return all
}

// regrants is the counterpart of extensions. It returns further records for the rows that this boot has granted, if older
// tombstones have turned up that would hide them after a restart. It leaves their values to its caller.
func (x *index) regrants() (all []*write) {
	done := map[position]bool{}
	for t := range x.tombstones.all.Scan {
		for p, r := range x.rowsIn(t.span) {
			for v := range x.versions(r) {
				atRisk := func(birth stamp) bool { return x.outlives(&birth, v.bias, t) && t.hides(x.history, &birth, v.bias) }
				if done[v.at] || x.torn(v) || !slices.ContainsFunc(v.extras().births, atRisk) {
					continue
				}
				w := &write{key: p.key(r), class: v.class, bias: v.bias, replaces: []mark.Mark{x.mark(v.at)}, rank: x.rank(v).Next()}
				for _, birth := range x.births(v) {
					birth.boots = slices.Clip(birth.boots)
					for other := range x.tombstones.over(w.key) {
						if x.outlives(&birth, v.bias, other) {
							birth.addBoot(other.at)
						}
					}
					w.births = append(w.births, birth)
				}
				all, done[v.at] = append(all, w), true
			}
		}
	}
	return all
}

// composeWrite returns nil for a row that would be hidden at once. It leaves the chunks to its caller.
func (x *index) composeWrite(put *Put, head mark.Mark) *write {
	k := put.stored()
	w := &write{key: k, class: put.Table.Class, bias: put.Table.Bias, tail: put.Value}
	_, r := x.row(k)
	for v := range x.versions(r) {
		if w.replaces = append(w.replaces, x.mark(v.at)); head.Less(x.rank(v)) {
			w.rank = mark.Max(w.rank, x.rank(v).Next())
		}
		for _, birth := range x.births(v) {
			if !slices.ContainsFunc(w.births, func(s stamp) bool { return s.at == birth.at }) && !x.hidesBirth(k, &birth, w.bias) {
				w.births = append(w.births, birth)
			}
		}
	}
	switch {
	case r != nil && !put.Renew:
	case put.Born.None() || put.Renew:
		w.births = []stamp{x.newBirth(k, w.bias, head)}
	case !x.hidesBirth(k, &stamp{at: put.Born}, w.bias):
		w.births = []stamp{{at: put.Born}}
	}
	if w.births == nil {
		return nil
	}
	return w
}

// newBirth must show that it follows the key's tombstones only where those win by default.
func (x *index) newBirth(k key, bias Bias, head mark.Mark) (s stamp) {
	if bias == DeleteWins {
		s = x.newStamp(head)
		for t := range x.tombstones.over(k) {
			s.addBoot(t.at)
		}
		s.at = mark.Mark{}
	}
	return s
}

// composeDrop returns nothing if there is no such row.
func (x *index) composeDrop(k key) drop {
	_, r := x.row(k)
	if r == nil {
		return nil
	}
	one := dropped{key: k}
	for v := range x.versions(r) {
		one.versions = append(one.versions, x.mark(v.at))
	}
	return drop{one}
}
