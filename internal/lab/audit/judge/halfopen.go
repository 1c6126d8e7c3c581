package judge

import (
	"net/http"
	"slices"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// A node is half open after a loss, while it has one friend in reach and waits for others. It then owes the mail that
// provably does not depend on its past.

// flows is owed, for a letter that was first offered at a time. One of its ends may be half open.
func (j *judge) flows(f *fate, offered, from record.Time) bool {
	if j.owed(f.From, f.To, from) {
		return true
	}
	if f.From == f.To || !j.joined(f.From, f.To, from) {
		return false
	}
	if l, works := j.worksHalfOpen(f.From, f.To, offered, from); works {
		return !slices.ContainsFunc(j.fates, func(o fate) bool { // it may take an earlier letter for pending
			return o.From == f.From && o.To == f.To && o.index != f.index && o.taken <= l.to && !j.endFollowed(&o, l)
		})
	}
	l, works := j.worksHalfOpen(f.To, f.From, offered, from)
	return works && !f.Couriers && !slices.ContainsFunc(j.fates, func(o fate) bool {
		return o.From == f.From && o.To == f.To && o.index != f.index && (o.taken <= l.to || o.Couriers && o.taken != never) && j.holdsUp(&o, from)
	})
}

// worksHalfOpen returns a node's last loss, and reports whether it has a friend for the 30 s from a time. That loss must
// have come before an offer and have left a sign, and the letter's other end must have had none.
func (j *judge) worksHalfOpen(node, other string, offered, from record.Time) (last loss, works bool) {
	_, otherLost := j.lost(other, -never, never)
	for _, l := range j.losses[node] {
		if l.to <= from+resumeWithin {
			last, works = l, l.to < offered && l.start <= from
		}
	}
	image := slices.ContainsFunc(j.losses[node], func(l loss) bool { return l.image })
	return last, works && !image && !otherLost && len(j.inReach(node, from, from+resumeWithin)) > 0
}

// holdsUp reports whether a letter from before its destination's loss may keep later ones waiting, for the 30 s from a time.
// One that was delivered does until a reader's cursor has passed it. One that is open does if its sender has restarted.
func (j *judge) holdsUp(f *fate, from record.Time) bool {
	delivered := j.said(f, "delivered")
	unseen := f.accepted == nil || j.watched(f.From) > 0
	open := unseen || min(delivered, j.said(f, "expired"), j.said(f, "unknown")) > from
	read := f.read != nil && f.read.At <= from && j.Clients[f.To] != record.Bare
	return (unseen || delivered <= from+resumeWithin+readWithin) && !read || open && (from < j.deadline(f).to || !j.nodes[f.From].upThrough(f.taken, from+resumeWithin))
}

// abandoned reports whether a letter was under way when its destination lost its disk, and was given up at a time so that
// later mail could pass. A friend of the destination must have been out of reach, and the letter must have failed.
func (j *judge) abandoned(f *fate, at record.Time) bool {
	return slices.ContainsFunc(j.losses[f.To], func(l loss) bool {
		left := j.leftFrom(f) <= l.to || l.image && j.leftFrom(f) <= l.opens
		return left && j.earliest(f.From, l.start)[f.To] < min(at, l.owes) && slices.ContainsFunc(j.fates, func(o fate) bool {
			return o.From == f.From && o.To == f.To && o.index != f.index && o.taken >= f.taken && o.taken <= at && j.deadline(f).from <= at
		})
	})
}

// outrun reports whether a letter's sender lost its disk, and then accepted mail for the same name while it was half open,
// and no friend in reach can have told it of the letter.
func (j *judge) outrun(f *fate) bool {
	l, lost := j.lost(f.From, f.taken, never)
	return lost && !j.inHand(f, l) && !j.toldAFriend(f, l) && slices.ContainsFunc(j.fates, func(o fate) bool {
		return o.From == f.From && o.To == f.To && o.index != f.index && slices.ContainsFunc(o.Calls, func(c record.Call) bool {
			return c.Begun > l.to && c.Status == http.StatusAccepted && c.Partial
		})
	})
}

// inHand reports whether a letter's sender surely had its record back while it was half open after its only loss. The letter
// had copies at two friends, and at most one friend was ever out of reach.
func (j *judge) inHand(f *fate, l loss) bool {
	after := j.inReach(f.From, l.start+resumeWithin, max(l.opens, l.start+resumeWithin))
	sure := slices.DeleteFunc(j.inReach(f.From, f.taken, l.from-1), func(friend string) bool {
		return !slices.Contains(after, friend) || len(j.losses[friend]) > 0 || !j.nodes[friend].upThrough(f.taken, l.opens)
	})
	return len(j.losses[f.From]) == 1 && !l.image && f.accepted != nil && f.accepted.Copies > 2 && len(sure) >= len(j.friends[f.From])-1
}

// toldAFriend reports whether some friend was in reach as a letter was accepted, and again while its sender was half open after
// a loss. That friend either had a note of the letter or could have been given one, so no limit lets later mail pass.
func (j *judge) toldAFriend(f *fate, l loss) bool {
	after := j.inReach(f.From, l.start+resumeWithin, max(l.opens, l.start+resumeWithin))
	return !l.image && f.accepted != nil && f.accepted.Done < j.killed(f.From, l) && slices.ContainsFunc(j.inReach(f.From, f.taken, f.accepted.Done), func(friend string) bool {
		return slices.Contains(after, friend) && len(j.losses[friend]) == 0 && j.nodes[friend].upThrough(l.start, l.opens)
	})
}

// endFollowed reports whether a letter was settled before a loss, and each friend with its record has that of its end too.
func (j *judge) endFollowed(f *fate, l loss) bool {
	settled := min(j.said(f, "delivered"), j.said(f, "expired"), j.said(f, "unknown"))
	return settled < l.from-readWithin && len(j.inReach(f.From, f.taken, settled+readWithin)) == len(j.friends[f.From])
}

// repeatedBehind reports whether a letter was outrun, and by a time a repeat had given it a place behind another.
func (j *judge) repeatedBehind(f, ahead *fate, by record.Time) bool {
	return j.outrun(f) && slices.ContainsFunc(f.Calls[1:], func(c record.Call) bool {
		return c.Begun <= by && ahead.taken <= c.Done && (c.Status == http.StatusAccepted || c.Doubtful())
	})
}

// leavesOut reports whether an acknowledgement does not name an earlier read. A bare client's names only what it was last
// shown, and a half-open node shows it nothing from before the loss.
func (j *judge) leavesOut(a record.Ack, r record.Read) bool {
	return j.Clients[a.Node] == record.Bare && slices.ContainsFunc(j.losses[a.Node], func(l loss) bool {
		return !l.image && r.At <= l.to && l.to < a.At && a.At <= l.opens+readWithin
	})
}

// since is when the past begins that a letter depends on at its sender.
func (f *fate) since() record.Time {
	if f.accepted != nil && f.accepted.Partial {
		return f.accepted.Begun
	}
	return -never
}
