package judge

import (
	"net/http"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// checkRefusals checks that a letter was refused only without a steady path, or because of the flood if it is not urgent.
func (j *judge) checkRefusals(f *fate, floodOver record.Time) {
	for _, c := range f.Calls {
		refused := c.Status == http.StatusTooManyRequests || c.Status == http.StatusServiceUnavailable && !j.mayFetch(f.From, c.Begun, c.Done)
		flooded := !f.Urgent && j.Flooded(f.Letter) && c.Begun < floodOver+resumeWithin
		first := min(c.Begun, f.taken) // a repeat depends on the past that has its first try
		if refused && !flooded && j.flows(f, first, c.Begun-resumeWithin) && j.flows(f, first, c.Done-resumeWithin) {
			j.found(offersAreTaken, "%s got %d at %s: %s", f, c.Status, at(c.Done), c.Error)
		}
	}
}

// floodOver checks that the flood was refused. It returns when the flooded name's links could have carried all that
// was accepted and still unread as the flood ended. From then on, nothing is offered more than it can take.
func (j *judge) floodOver() record.Time {
	if j.Flood.To == "" {
		return 0
	}
	refused, backlog := false, 0
	for _, f := range j.fates {
		refused = refused || f.Flood && slices.ContainsFunc(f.Calls, func(c record.Call) bool { return c.Status == http.StatusTooManyRequests })
		if f.To == j.Flood.To && f.accepted != nil && f.taken < j.Flood.Until && f.arrived > j.Flood.Until && f.taken+f.Deadline > j.Flood.Until {
			backlog += f.Size
		}
	}
	if !refused {
		j.found(floodIsRefused, "the flood to %s never got 429", j.Flood.To)
	}
	repaired := j.Flood.Until // its links carry that much only once all are up
	for _, friend := range j.friends[j.Flood.To] {
		for _, off := range j.links[pair(j.Flood.To, friend)] {
			repaired = max(repaired, min(off.to, j.End))
		}
	}
	return repaired + time.Duration(float64(backlog)/max(1, j.BytesPerSecond(j.Flood.To))*float64(time.Second))
}

// exemptUntil is when a flooded letter's 30 s begin. A node lengthens floodOver by accepting more, so that excuses only
// ends between which delivery has resumed.
func (j *judge) exemptUntil(f *fate, floodOver record.Time) record.Time {
	since := j.firstOwed(f.From, f.To, max(f.accepted.Done, j.Flood.Until+resumeWithin, j.watched(f.To)), min(j.End, f.arrived))
	if since < floodOver && !slices.ContainsFunc(j.Reads, func(r record.Read) bool {
		return since <= r.At && r.At <= since+resumeWithin && r.Node == f.To && r.From == f.From
	}) {
		return since
	}
	if f.read == nil && floodOver+resumeWithin >= j.End && f.taken+f.Deadline > j.End {
		j.NotDue++
	}
	return floodOver
}
