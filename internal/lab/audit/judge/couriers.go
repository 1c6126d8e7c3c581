package judge

import (
	"slices"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// leftFrom is since when a loss at a letter's destination can have taken its history. A courier may be given one for a
// history that was lost before its offer, unless the ends were together from 30 s before that until 30 s after.
// A sender that has lost nothing knows the history in which an earlier letter was delivered.
func (j *judge) leftFrom(f *fate) record.Time {
	if !f.Couriers || j.owed(f.From, f.To, f.taken-resumeWithin) && j.owed(f.From, f.To, f.taken) {
		return f.taken
	}
	known := -never
	for i := range j.fates {
		if o := &j.fates[i]; o.From == f.From && o.To == f.To && len(j.losses[f.From]) == 0 && j.said(o, "delivered") < f.taken {
			known = max(known, o.taken)
		}
	}
	return known
}

// checkCouriers holds each courier to what a sender's outbox has said of it.
func (j *judge) checkCouriers() {
	type claim struct {
		letter  int
		courier string
	}
	checked := map[claim]bool{}
	for _, o := range j.Outboxes {
		for _, s := range o.Waiting {
			for _, courier := range o.Couriers[s.ID] {
				if f := j.byID[sentID{o.Node, s.ID}]; f != nil && !checked[claim{f.index, courier}] {
					checked[claim{f.index, courier}] = true
					j.checkCourier(f, courier, o.At)
				}
			}
		}
	}
}

func (j *judge) checkCourier(f *fate, courier string, since record.Time) {
	if !f.Couriers || !slices.Contains(j.friends[f.From], courier) {
		j.found(couriersAreChosen, "%s was with %s at %s", f, courier, at(since))
		return
	}
	if len(j.losses[f.From])+len(j.losses[f.To])+len(j.losses[courier]) > 0 {
		return // that may cost any time
	}
	met := j.firstOwed(courier, f.To, since, min(j.End, j.deadline(f).from))
	if met == never {
		return
	}
	if due := met + resumeWithin; f.arrived > max(due, j.watched(f.To)+readWithin) {
		j.found(couriersDeliver, "%s was with %s, which had a path from %s; it arrived at %s", f, courier, at(met), at(f.arrived))
		return
	}
	back, told := j.firstOwed(courier, f.From, met+resumeWithin, j.End), j.said(f, "delivered")
	if back != never && told > max(back+resumeWithin, j.watched(f.From)+readWithin) {
		j.found(couriersDeliver, "%s had its receipt at %s, which had a path from %s; it was delivered at %s", f, courier, at(back), at(told))
	}
}
