package mail

import (
	"cmp"
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A run is numbers of a stream that one boot of the destination took, or refused for good.
//
// A disk can be lost with an inbox entry that no client has seen, and the next boot takes the message again. If an
// old disk or a slow keeper then brings the first entry back, the two are doubles. Runs show that, and the later counts.
// The same goes if the next boot has promised never to take the message.
type run struct {
	boot bootID
	kind runKind
	span
}

type runKind uint8

const (
	takenRun   runKind = iota
	hiddenRun          // taken under a hidden era, so a later boot may refuse it without knowing better
	refusedRun         // its gaps are for good
)

func appendRuns(b []byte, runs []run) []byte {
	b = binary.AppendUvarint(b, uint64(len(runs)))
	for _, r := range runs {
		b = binary.AppendUvarint(binary.AppendUvarint(append(r.boot.append(b), byte(r.kind)), r.from), r.to)
	}
	return b
}

func readRuns(r *wire.Reader) (runs []run) {
	for range r.Int(maxRuns) {
		runs = append(runs, run{readBoot(r), runKind(r.Int(int(refusedRun))), span{readNumber(r), readNumber(r)}})
	}
	return runs
}

// noteRun records that this boot has just taken that number.
func (in *inflow) noteRun(boot bootID, n uint64, under era) {
	taken := run{boot, takenRun, span{n, n + 1}}
	if under.hidden() {
		taken.kind = hiddenRun
	}
	for _, r := range in.runs {
		skipped := func(g span) bool { return g.from <= r.to && n <= g.to }
		if r.boot == boot && r.kind == taken.kind && r.to < n && slices.ContainsFunc(in.gaps, skipped) {
			taken.from = r.to
		}
	}
	in.addRuns(taken)
}

// noteRefusals makes a run of what a request has refused, from that number on. Only a boot that has never lost
// history can be sure that no client has seen that.
func (b *Box) noteRefusals(in *inflow, from uint64) {
	refused := func(g span) bool { return g.from < in.next && from < g.to }
	if from < in.next && b.owns(allEras) && slices.ContainsFunc(in.gaps, refused) {
		in.addRuns(run{b.self.boot, refusedRun, span{from, in.next}})
	}
}

// firmGaps returns the gaps that are for good, unless the other record took them later or in hiding.
func (in *inflow) firmGaps(other *inflow) (firm []span) {
	for _, r := range in.runs {
		for _, g := range in.gaps {
			g = span{max(g.from, r.from), min(g.to, r.to)}
			overruled := func(o run) bool {
				return (o.kind == takenRun && o.boot > r.boot || o.kind == hiddenRun) && o.from < g.to && g.from < o.to
			}
			if r.kind == refusedRun && g.from < g.to && !slices.ContainsFunc(other.runs, overruled) {
				firm = append(firm, g)
			}
		}
	}
	return firm
}

// outrank makes the running boot's refusals count as later than all that the other record took. They are, although
// a boot on a lost disk may have a lower id than one that it did not know.
func (in *inflow) outrank(other *inflow, self bootID) {
	for _, r := range slices.Clone(in.runs) {
		for _, o := range other.runs {
			if r.boot == self && r.kind == refusedRun && o.kind == takenRun && o.boot > self && o.from < r.to && r.from < o.to {
				in.addRuns(run{max(o.boot, o.boot.twin()) + 1, refusedRun, r.span})
			}
		}
	}
}

// absorb joins another record of the stream.
func (in *inflow) absorb(other *inflow) {
	in.progress = in.merge(&other.progress, slices.Concat(in.firmGaps(other), other.firmGaps(in))...)
	in.addRuns(other.runs...)
}

// addRuns joins like runs that touch. Past the limit it drops those of the earliest boots.
func (in *inflow) addRuns(runs ...run) {
	all := slices.Concat(in.runs, runs)
	slices.SortFunc(all, func(a, b run) int {
		return cmp.Or(cmp.Compare(a.boot, b.boot), cmp.Compare(a.kind, b.kind), cmp.Compare(a.from, b.from))
	})
	in.runs = nil
	for _, r := range all {
		if last := len(in.runs) - 1; last >= 0 && in.runs[last].boot == r.boot && in.runs[last].kind == r.kind &&
			r.from <= in.runs[last].to {
			in.runs[last].to = max(in.runs[last].to, r.to)
		} else {
			in.runs = append(in.runs, r)
		}
	}
	in.runs = in.runs[max(0, len(in.runs)-maxRuns):]
}

type messageKey struct {
	from identity.Name
	id   position
}

// shows reports whether clients are to see the entry at that position, which they are unless it has a double.
// A boot that has not heard every friend may not know of the double yet, so it remembers which one it showed.
func (b *Box) shows(at position, e entry) bool {
	key := messageKey{e.from, e.id}
	if first, ok := b.readBlind[key]; ok {
		return first == at
	}
	if b.live(at.boot) {
		return true
	}
	src := b.source(e.from)
	if in := src.find(e.id.boot); in != nil && slices.ContainsFunc(in.runs, func(r run) bool {
		return r.boot > max(at.boot, at.boot.twin()) && r.from <= e.number && e.number < r.to &&
			(r.kind != refusedRun || in.verdict(e.number) == refused)
	}) {
		return false
	}
	if !b.history.Final && len(b.readBlind) < maxReadBlind {
		if b.readBlind == nil {
			b.readBlind = map[messageKey]position{}
		}
		b.readBlind[key] = at
	}
	return true
}

// outran reports whether a cursor has read from a later boot, which this one may know nothing of. What is left of
// the earlier boot's entries may then be doubles of what the client has had, so they wait for the history.
func (b *Box) outran(c *cursor, boot bootID) bool {
	return !b.history.Complete && !b.history.Final && !b.live(boot) && slices.ContainsFunc(c.marks, func(p position) bool {
		known := slices.Contains(b.self.blind, p.boot) || slices.Contains(b.self.blind, p.boot.twin()) ||
			!b.diskDoubt && slices.Contains(b.ackedBefore, p.boot)
		return p.boot > max(boot, boot.twin()) && !known
	})
}

// awaitsKeeper reports whether the inbox must wait for a friend that has come since the boot opened without a keeper.
// The friend may know that an entry has since been refused or taken again, and if not, it must have the entry first.
func (b *Box) awaitsKeeper() bool {
	return b.unkept && (b.store.Copies() > 1 || b.openedAlone && b.store.InReach())
}

// live reports whether this boot writes that series of entries.
func (b *Box) live(boot bootID) bool { return boot == b.self.boot || boot == b.self.boot.twin() }
