package judge

import (
	"net/http"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/audit/record"
)

// A waiting client reads a message within this long of its being written.
const readWithin = 2 * time.Second

// checkReads knows each read by its body, and checks it against that letter.
func (j *judge) checkReads() {
	byDigest := map[string]*fate{}
	for i := range j.fates {
		byDigest[record.Digest(j.Body(i))] = &j.fates[i]
	}
	for i, r := range j.Reads {
		f := byDigest[r.Digest]
		switch {
		case f == nil:
			j.found(readIntact, false, "%s read %s from %s at %s, with a body that nobody sent", r.Node, r.ID, r.From, at(r.At))
			continue
		case r.Node != f.To || r.From != f.From || !f.doubtful && f.accepted != nil && !slices.Contains(f.ids, r.ID):
			j.found(rightPeer, false, "%s was read by %s, from %s and with the id %s", f, r.Node, r.From, r.ID)
		case f.taken > r.At:
			j.found(refusedStaysOut, false, "%s arrived at %s, when no offer can have been taken", f, at(r.At))
		case r.Hops > maxHops || r.Hops < j.distance(f.From, f.To):
			j.found(hopsFit, false, "%s took %d hops, for a distance of %d", f, r.Hops, j.distance(f.From, f.To))
		}
		if f.read == nil {
			j.Read, f.read, f.arrived = j.Read+1, &j.Reads[i], r.At
		} else if r.ID == f.read.ID && !j.inboxErased(f.To, f.From, f.arrived-readWithin, f.arrived) {
			j.found(readOnce, j.forgot(f.To, r.At), "%s was read at %s and at %s", f, at(f.arrived), at(r.At))
		} else if r.ID != f.read.ID && j.senderErased(f) > r.At {
			j.found(readOnce, j.forgot(f.From, r.At), "%s was read at %s, and under another id at %s", f, at(f.arrived), at(r.At))
		}
	}
}

// checkOrder wants no letter read after one that was first offered when it had already been accepted.
func (j *judge) checkOrder() {
	first := map[*record.Read]*fate{}
	for i, f := range j.fates {
		first[f.read] = &j.fates[i]
	}
	newest := map[[2]string]*fate{}
	for i := range j.Reads {
		f := first[&j.Reads[i]]
		if f == nil || f.taken == never {
			continue
		}
		ends := [2]string{f.From, f.To}
		if ahead := newest[ends]; ahead == nil || ahead.taken < f.taken {
			newest[ends] = f
		} else if c := j.callOfRead(f); c != nil && c.Done < ahead.taken {
			j.found(inOrder, j.forgot(f.To, f.arrived) || j.forgot(f.From, f.arrived), "%s was read at %s, after letter %d", f, at(f.arrived), ahead.index)
		}
	}
}

// callOfRead is the first 202 that gave the id which was read and was not erased, or nil. A letter may have two ids.
func (j *judge) callOfRead(f *fate) *record.Call {
	i := slices.IndexFunc(f.Calls, func(c record.Call) bool {
		return c.Status == http.StatusAccepted && c.ID == f.read.ID && j.erased(f.From, c.Begun, c.Done, c.Copies-1) == never
	})
	if i < 0 {
		return nil
	}
	return &f.Calls[i]
}

// checkListings compares each boot's inbox with what its client had read and acknowledged.
func (j *judge) checkListings() {
	reads := map[string][]record.Read{}
	for _, r := range j.Reads {
		reads[r.Node] = append(reads[r.Node], r)
	}
	for _, l := range j.Listings {
		freed, asked, freedAt := 0, 0, record.Time(0)
		for _, a := range j.Acks {
			if a.Node == l.Node && a.OK && a.At < l.Begun && a.Reads > freed && !j.inboxErased(a.Node, a.Node, a.At-readWithin, a.At) {
				freed, freedAt = a.Reads, a.At
			}
			if a.Node == l.Node && a.At < l.At {
				asked = max(asked, a.Reads)
			}
		}
		// Mail that only an absent friend holds may be missing for now. It must not be wrong.
		blind := j.forgot(l.Node, l.At)
		waiting := blind && len(j.inReach(l.Node, l.Begun-resumeWithin, l.At)) < len(j.friends[l.Node])
		for i, r := range reads[l.Node] {
			switch listed := slices.Contains(l.IDs, r.ID); {
			case i < freed && listed:
				j.found(acksSurvive, blind, "%s listed %s at %s, which it had freed by %s", l.Node, r.ID, at(l.At), at(freedAt))
			case i >= asked && r.At < l.Begun && !listed && !waiting && !j.inboxErased(l.Node, r.From, r.At-readWithin, r.At):
				j.found(unreadSurvives, blind, "%s did not list %s at %s, which was read at %s", l.Node, r.ID, at(l.At), at(r.At))
			}
		}
	}
}
