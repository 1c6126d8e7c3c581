package judge

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// checkReads knows each read by its body, and checks it against that letter.
func (j *judge) checkReads() {
	for i, r := range j.Reads {
		f := j.byDigest[r.Digest]
		switch {
		case f == nil:
			j.found(readIntact, "%s read %s from %s at %s, with a body that nobody sent", r.Node, r.ID, r.From, at(r.At))
			continue
		case r.Node != f.To || r.From != f.From || f.accepted != nil && f.accepted.ID != r.ID:
			j.found(rightPeer, "%s was read by %s, from %s and with the id %s", f, r.Node, r.From, r.ID)
		case f.taken > r.At:
			j.found(refusedStaysOut, "%s arrived at %s, when no offer can have been taken", f, at(r.At))
		case r.Hops > maxHops || r.Hops < j.distance(f.From, f.To):
			j.found(hopsFit, "%s took %d hops, for a distance of %d", f, r.Hops, j.distance(f.From, f.To))
		case r.Urgent != f.Urgent || r.Age < 0 || r.Age > r.At-f.taken+failWithin || r.AgeIs == "" && 0 < r.Age && r.Age < f.leastAge(r):
			j.found(labelsFit, "%s was read at %s with the age %s, and urgent is %v", f, at(r.At), r.Age, r.Urgent)
		case r.Recovered && !j.explainsMark(f, r.At):
			j.found(markIsTrue, "%s was marked as recovered at %s", f, at(r.At))
		}
		if f.read == nil {
			j.Read, f.read, f.arrived = j.Read+1, &j.Reads[i], r.At
		}
		// A reader with no cursor is shown a message until it is acknowledged, and checkFreed sees to that.
		if first := f.reads[r.Reader]; first == nil {
			f.reads[r.Reader] = &j.Reads[i]
		} else if j.Clients[r.Node] != record.Bare && !j.forgottenAtAllEnds(f, r.At) {
			lostPlace := r.Warned && r.Recovered && j.turnedUp(f, r.At) && j.passedBetween(*first, r) >= cursorNames
			j.foundIn(f, r.At, limitIf(lostPlace), readOnce, "%s was read at %s and at %s", f, at(first.At), at(r.At))
		}
	}
	for i := range j.fates {
		j.fates[i].arrived = min(j.fates[i].arrived, j.said(&j.fates[i], "delivered"))
	}
}

// leastAge is the lowest age that a read may give without saying that it may be wrong.
func (f *fate) leastAge(r record.Read) time.Duration {
	age := r.Begun - f.taken
	for _, c := range f.Calls { // any of them may be the one that counts
		if c.Begun < r.At && (c.Doubtful() || c.Status == http.StatusAccepted) {
			age = min(age, r.Begun-c.Done)
		}
	}
	return age - failWithin - age/20
}

// forgottenAtAllEnds reports whether a letter was offered again, by a time, when neither end can have had a record of it.
func (j *judge) forgottenAtAllEnds(f *fate, by record.Time) bool {
	erased := j.senderErased(f)
	if f.doubtful { // it may have left with no copy at a friend
		if l, lost := j.lost(f.From, f.taken, f.taken); lost {
			erased = min(erased, l.to)
		}
	}
	return slices.ContainsFunc(f.Calls, func(c record.Call) bool {
		return erased < c.Begun && c.Begun < by && (c.Doubtful() || c.Status == http.StatusAccepted)
	}) && j.entryErased(f, by)
}

// checkOrder wants no reader shown a letter after one that was first offered when it had already been accepted.
func (j *judge) checkOrder() {
	type stream struct {
		from, to string
		reader   int
	}
	newest := map[stream]*fate{}
	for i, r := range j.Reads {
		f := j.byDigest[r.Digest]
		if f == nil || f.taken == never || f.reads[r.Reader] != &j.Reads[i] {
			continue
		}
		s := stream{f.From, f.To, r.Reader}
		if ahead := newest[s]; ahead == nil || ahead.taken < f.taken {
			newest[s] = f
		} else if j.placed(f) < ahead.taken {
			own := f.From == f.To && j.onImage(f.To, f.taken, r.At)
			image := limitIf(own || j.repeatedOnImage(f) || r.Recovered && j.explainsOrder(f, r.At))
			j.foundIn(f, r.At, cmp.Or(image, halfOpenIf(j.repeatedBehind(f, ahead, r.At))), inOrder, "%s was read at %s, after letter %d", f, at(r.At), ahead.index)
		}
	}
}

// checkBatches wants the letters that one batch alone offered to be read in their order there.
func (j *judge) checkBatches() {
	type stream struct {
		to            string
		batch, reader int
	}
	last := map[stream]*fate{}
	for i, r := range j.Reads {
		f := j.byDigest[r.Digest]
		if f == nil || len(f.Calls) != 1 || f.Calls[0].Batch == 0 || f.reads[r.Reader] != &j.Reads[i] {
			continue
		}
		s := stream{f.To, f.Calls[0].Batch, r.Reader}
		if ahead := last[s]; ahead == nil || ahead.Calls[0].Place < f.Calls[0].Place {
			last[s] = f
		} else {
			own := f.From == f.To && j.onImage(f.To, f.taken, r.At)
			j.foundIn(f, r.At, limitIf(own || r.Recovered && j.explainsOrder(f, r.At)), inOrder, "%s was read at %s, after letter %d of its batch", f, at(r.At), ahead.index)
		}
	}
}

// repeatedOnImage reports whether a letter of a lost branch was offered again on the old image, which took it as new,
// and could arrive well before the sender's friends were all back.
func (j *judge) repeatedOnImage(f *fate) bool {
	return slices.ContainsFunc(j.losses[f.From], func(l loss) bool {
		return l.unseen && f.accepted != nil && l.from <= f.accepted.Done && f.taken <= l.to && slices.ContainsFunc(f.Calls, func(c record.Call) bool {
			return c.Status == http.StatusAccepted && c.Begun > l.to && j.earliest(f.From, c.Done)[f.To]+readWithin < l.owes
		})
	})
}

// placed is by when a letter had its place in the order, or never. A repeat of an erased letter takes a new place.
func (j *judge) placed(f *fate) record.Time {
	placed, erased := never, record.Time(0)
	for _, c := range f.Calls {
		if c.Status == http.StatusAccepted && c.Done > erased {
			placed, erased = c.Done, j.erased(f.From, c.Begun, c.Done, c.Copies-1, c.Copies > 1)
		} else if c.Doubtful() && c.Done > erased {
			placed = never
		}
	}
	return placed
}

// checkFreed compares what was shown with no cursor, in listings and to bare readers, with what had been read and acknowledged.
func (j *judge) checkFreed() {
	reads, acks := map[string][]record.Read{}, map[string][]record.Ack{}
	for _, r := range j.Reads {
		if r.Reader == 0 {
			reads[r.Node] = append(reads[r.Node], r)
		}
	}
	for _, a := range j.Acks {
		acks[a.Node] = append(acks[a.Node], a)
	}
	for _, l := range j.Listings {
		j.checkShown(l, true, reads[l.Node], acks[l.Node])
	}
	for _, r := range j.Reads {
		if f := j.byDigest[r.Digest]; j.Clients[r.Node] == record.Bare && f != nil && f.reads[0] != nil && f.reads[0].At < r.At {
			j.checkShown(record.Listing{Begun: r.Begun, At: r.At, Node: r.Node, IDs: []string{r.ID}}, false, reads[r.Node], acks[r.Node])
		}
	}
}

// checkShown wants nothing in a listing that had been freed. If it is whole, it must have all else that was read.
func (j *judge) checkShown(l record.Listing, whole bool, reads []record.Read, acks []record.Ack) {
	freed, asked, freedAt := 0, 0, record.Time(0)
	for _, a := range slices.Backward(acks) {
		if a.OK && a.At < l.Begun && a.Reads > freed && !j.confirmedErased(a.Node, a.At-readWithin, a.At, l.At, 0, keepers) {
			freed, freedAt = a.Reads, a.At
		}
		if a.At < l.At {
			asked = max(asked, a.Reads)
		}
	}
	named := func(i int) bool {
		return slices.ContainsFunc(acks, func(a record.Ack) bool { return a.OK && a.At < l.Begun && a.Reads > i && !j.leavesOut(a, reads[i]) })
	}
	excuse := limitIf(j.onImage(l.Node, l.Begun, l.At))
	for i, r := range reads {
		switch f, listed := j.byDigest[r.Digest], slices.Contains(l.IDs, r.ID); {
		case f == nil || f.reads[0] == nil || f.reads[0].At != r.At:
		case i < freed && listed && named(i) && !j.forgottenAtAllEnds(f, l.At):
			j.foundIn(f, l.At, excuse, acksSurvive, "%s was shown at %s, and had been freed by %s", f, at(l.At), at(freedAt))
		case whole && i >= asked && r.At < l.Begun && !listed && !j.entryErased(f, r.At):
			j.foundIn(f, l.At, excuse, unreadSurvives, "%s was not listed at %s, and had been read at %s", f, at(l.At), at(r.At))
		}
	}
}
