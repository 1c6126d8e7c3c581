package mail

import (
	"cmp"
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// A run is numbers of a stream that one boot of the destination took, or refused for good.
//
// A disk can be lost with an inbox entry that no client has seen, and the next boot takes the message again, or
// promises never to. If an old disk or a slow keeper then brings the first entry back, runs show that it must not count.
type run struct {
	boot bootID // 0 for a refusal
	// The one era that the numbers were taken under. For a refusal, the eras that were owned when it was made: what
	// another record took under one of those was never shown.
	eras eras
	// The clients had given their word that they had not read these numbers, so this overrules any run that is not marked.
	overrules bool
	span
}

func (r run) refusal() bool { return r.boot == 0 }

// weight orders takings of one number before their boots' ids do, which a blind boot cannot choose well.
func (r run) weight() int {
	if r.overrules {
		return 1
	}
	return 0
}

func (r run) like(other run) bool {
	return r.boot == other.boot && r.overrules == other.overrules && slices.Equal(r.eras, other.eras)
}

func appendRuns(b []byte, runs []run) []byte {
	b = binary.AppendUvarint(b, uint64(len(runs)))
	for _, r := range runs {
		b = binary.AppendUvarint(binary.AppendUvarint(wire.AppendBool(appendList(r.boot.append(b), r.eras), r.overrules), r.from), r.to)
	}
	return b
}

func readRuns(r *wire.Reader) (runs []run) {
	for range r.Int(maxRuns + maxRefusals) {
		next := run{readBoot(r), readList[era](r, maxRefusalEras), r.Bool(), span{readNumber(r), readNumber(r)}}
		if runs = append(runs, next); len(next.eras) == 0 {
			r.Fail()
			return nil
		}
	}
	return runs
}

// noteTaken records that a boot has taken that number. A run steps over a gap, unless it would overrule an entry there.
func (in *inflow) noteTaken(boot bootID, n uint64, under era, overrules bool) {
	taken := run{boot, []era{under}, overrules, only(n)}
	for _, r := range in.runs {
		skipped := func(g span) bool { return g.from <= r.to && n <= g.to }
		if !overrules && r.like(taken) && r.to < n && slices.ContainsFunc(in.gaps, skipped) {
			taken.from = r.to
		}
	}
	in.addRuns(taken)
}

// noteSettled returns the first number of which a request may want a promise. A late copy of a piece calls letters open
// that have since been settled. Only a letter that was set aside is truly open again, and that one is asked about.
func (in *inflow) noteSettled(q *request) (open uint64) {
	for _, g := range in.gaps {
		if g.from < q.settled {
			in.settled = max(in.settled, min(g.to, q.settled))
		}
	}
	if open = q.settled; !q.aside {
		open = max(open, q.named.from) // those before it are decided, though not yet on the sender's disk
	}
	if covers(q.voids, open) {
		return open
	}
	return max(open, in.settled)
}

// noteRefusals makes runs of the gaps that a receipt will show, and that its sender may take for a promise.
// It reports whether any are new.
func (b *Box) noteRefusals(in *inflow, r reply) bool {
	fresh := b.noteRefusalsOf(in, span{r.settled, maxNumber}, r.asked, false)
	return b.noteRefusalsOf(in, r.overrules, r.asked, true) || fresh
}

func (b *Box) noteRefusalsOf(in *inflow, of span, asked era, overrules bool) bool {
	var noted, fresh []span
	for _, r := range in.runs {
		if r.refusal() && r.eras.has(asked) && r.overrules == overrules {
			noted = unite(noted, []span{r.span})
		}
	}
	for _, g := range in.gaps {
		fresh = append(fresh, span{max(g.from, of.from), min(g.to, of.to)}.without(noted)...)
	}
	if len(fresh) > 0 {
		owned := b.self.owned
		if overrules {
			owned = slices.Concat(b.attested(), owned)
		}
		owned = joinEras(maxRefusalEras, joinEras(maxRefusalEras-1, owned), eras{asked})
		in.addRuns(run{0, owned, overrules, span{fresh[0].from, fresh[len(fresh)-1].to}})
	}
	return len(fresh) > 0
}

// firmGaps returns the numbers that stay refused although one of two records took them: all that took one did so
// under an era that a refusal owned, or before the clients' word on which it rests.
// A record that was rebuilt from the inbox has no runs, and names no era.
func firmGaps(a, b *inflow) []span {
	runs := slices.Concat(a.runs, b.runs)
	edges := appendEdges(nil, slices.Concat(a.gaps, b.gaps)...)
	for _, r := range runs {
		edges = appendEdges(edges, r.span)
	}
	return pick(edges, func(n uint64) bool {
		var owned eras
		overrules := false
		for _, in := range [...]*inflow{a, b} {
			for _, r := range in.runs {
				if r.refusal() && r.has(n) && in.verdict(n) == refused {
					owned, overrules = append(owned, r.eras...), overrules || r.overrules
				}
			}
		}
		firm := owned.has(allEras) || overrules
		for _, r := range runs {
			if r.refusal() || !r.has(n) {
				continue
			}
			if firm = owned.has(r.eras[0]) || overrules && !r.overrules; !firm {
				return false
			}
		}
		return firm
	})
}

// absorb joins another record of the stream.
func (in *inflow) absorb(other *inflow) {
	in.progress = in.merge(&other.progress, firmGaps(in, other)...)
	in.settled = max(in.settled, other.settled)
	in.addRuns(other.runs...)
}

// trimRefusals keeps the few that addRuns values most.
func (in *inflow) trimRefusals() {
	refusals := slices.IndexFunc(in.runs, func(r run) bool { return !r.refusal() })
	if refusals < 0 {
		refusals = len(in.runs)
	}
	in.runs = in.runs[max(0, refusals-easyRefusals):]
}

// addRuns joins like runs that touch. Past the limits it drops the lowest refusals, and the earliest boots' takings.
func (in *inflow) addRuns(runs ...run) {
	all := slices.Concat(in.runs, runs)
	slices.SortFunc(all, func(a, b run) int {
		return cmp.Or(cmp.Compare(a.boot, b.boot), cmp.Compare(a.weight(), b.weight()), slices.Compare(a.eras, b.eras), cmp.Compare(a.from, b.from))
	})
	var refusals, takings []run
	for _, r := range all {
		list := &takings
		if r.refusal() {
			list = &refusals
		}
		if last := len(*list) - 1; last >= 0 && (*list)[last].like(r) && (r.refusal() && !r.overrules || r.from <= (*list)[last].to) {
			(*list)[last].to = max((*list)[last].to, r.to)
		} else {
			*list = append(*list, r)
		}
	}
	slices.SortStableFunc(refusals, func(a, b run) int { return cmp.Or(cmp.Compare(a.weight(), b.weight()), cmp.Compare(a.to, b.to)) })
	in.runs = slices.Concat(refusals[max(0, len(refusals)-maxRefusals):], takings[max(0, len(takings)-maxRuns):])
}
