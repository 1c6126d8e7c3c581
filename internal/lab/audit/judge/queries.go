package judge

import (
	"net/http"
	"slices"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// checkQueries checks that /v1/sent and cancels know every id.
func (j *judge) checkQueries() {
	for _, q := range j.Queries {
		node := q.Said.Node
		switch f := j.byID[sentID{node, q.Said.ID}]; {
		case f == nil || j.senderErased(f) < q.Said.At:
		case q.Status == http.StatusOK:
			j.checkSaid(f, q.Begun, q.Said)
		case q.Status == http.StatusNotFound:
			j.foundIn(f, q.Said.At, limitIf(j.onImage(node, q.Begun, q.Said.At)), idsSurvive, "%s got 404 at %s", f, at(q.Said.At))
		default:
			j.checkOddity(record.Oddity{Begun: q.Begun, Done: q.Said.At, Node: node, What: "a call about " + f.String(), Status: q.Status})
		}
	}
}

// checkSaid checks that a call with no cursor takes back nothing that the outcomes have shown, and shows no change that they leave out.
func (j *judge) checkSaid(f *fate, begun record.Time, said record.State) {
	states := j.states[sentID{f.From, said.ID}]
	takenBack := slices.ContainsFunc(states, func(s record.State) bool {
		return s.At < begun && s.State != said.State && (record.Final(s.State) || said.State == "pending") && !j.stateErased(f, s.At, said.At) &&
			(s.State != "unknown" || !j.onImage(f.From, s.At, s.At)) // follow counts that
	})
	// Only a client that follows the outcomes at the time is sure of an unconfirmed, which a lost disk may take.
	_, lost := j.lost(f.From, f.taken, said.At)
	shown := said.State == "pending" || j.said(f, said.State) != never || said.State == "unconfirmed" && lost || j.stateErased(f, said.At, j.End)
	if takenBack || !shown || said.To != f.To {
		j.foundIn(f, j.End, limitIf(j.onImage(f.From, begun, said.At)), sentAgrees, "%s was %s at %s, which its outcomes contradict or leave out", f, said.State, at(said.At))
	}
}

// checkOutboxes checks that each outbox lists nothing that had settled, and all that had not.
func (j *judge) checkOutboxes() {
	sent := map[string][]*fate{}
	for i, f := range j.fates {
		if f.accepted != nil {
			sent[f.From] = append(sent[f.From], &j.fates[i])
		}
	}
	for _, o := range j.Outboxes {
		listed := map[string]bool{}
		for _, s := range o.Waiting {
			listed[s.ID] = true
			if f := j.byID[sentID{o.Node, s.ID}]; record.Final(s.State) {
				j.found(sentAgrees, "the outbox of %s listed %s as %s at %s", o.Node, s.ID, s.State, at(o.At))
			} else if f != nil && j.senderErased(f) > o.At {
				j.checkSaid(f, o.Begun, s)
			}
		}
		for _, f := range sent[o.Node] {
			l, lost := j.lost(o.Node, f.accepted.Done, never)
			if hidden := o.Partial && lost && l.to <= o.At; f.accepted.Done < o.Begun && !listed[f.accepted.ID] && !hidden {
				j.checkOmitted(f, o)
			}
		}
	}
}

// checkOmitted wants a letter that an outbox left out to have settled, and its outcome read within 2 s. If /v1/sent
// showed at once that it had settled, the outbox was right and only the outcome was late.
func (j *judge) checkOmitted(f *fate, o record.Outbox) {
	due, shown := j.due(o.Node, f.since(), o.At), min(j.said(f, "delivered"), j.said(f, "expired"), j.said(f, "unknown"))
	overdue := min(shown, j.senderErased(f)) > due
	i := slices.IndexFunc(o.Omitted, func(s record.State) bool { return s.ID == f.accepted.ID })
	switch {
	case i >= 0 && !record.Final(o.Omitted[i].State) && j.senderErased(f) > o.Omitted[i].At:
		next := o.Omitted[i]
		j.foundIn(f, max(due, next.At), limitIf(j.onImage(o.Node, o.Begun, next.At)), outboxIsWhole, "%s was not listed at %s, and was %s at %s", f, at(o.At), next.State, at(next.At))
	case overdue && i >= 0 && shown != never:
		j.foundIn(f, due, limitIf(j.onImage(o.Node, o.Begun, o.At)), outcomeFollows, "%s had left the outbox at %s; its outcome came at %s", f, at(o.At), at(shown))
	case overdue:
		j.foundIn(f, due, limitIf(j.onImage(o.Node, o.Begun, o.At)), outboxIsWhole, "%s was not listed at %s", f, at(o.At))
	}
}
