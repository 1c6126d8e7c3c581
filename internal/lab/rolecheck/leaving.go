package rolecheck

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// A caller looks at its node's outbox and role at each step. That bounds when each letter left, and by which notice.

// A hearing is the roster that a node had at a step.
type hearing struct {
	at     time.Duration
	roster int // or -1 for none
}

// watched is what the outbox has said of a letter.
type watched struct {
	unleftAt time.Duration // the last step at which it had not left
	leftAt   time.Duration // the first at which it had, or 0
	leftFor  identity.Name
	leftIn   *node.Node
}

func (c *caller) watch(n *node.Node, now time.Duration) {
	known, is := n.Role(role)
	roster := slices.IndexFunc(c.set.rosters, func(r roster) bool { return is && r.Body() == known.Body() })
	c.heard = append(c.heard, hearing{c.clock(), roster})
	if !slices.ContainsFunc(c.own, func(l *letter) bool { return l.accepted && len(l.states) == 0 }) {
		return
	}
	waiting, _, _ := n.Outbox(now, "", 1<<20)
	for _, w := range waiting {
		switch i := slices.IndexFunc(c.own, func(l *letter) bool { return l.id == w.ID }); {
		case i < 0, w.WaitingFor == mail.ForCopies:
		case w.ServedBy == "" && w.State == mail.Pending:
			c.own[i].unleftAt = c.clock()
		case w.ServedBy != "" && c.own[i].leftAt == 0:
			c.own[i].leftAt, c.own[i].leftFor, c.own[i].leftIn = c.clock(), w.ServedBy, n
		}
	}
}

// judgeMember checks that a letter left for one that was a member by the newest notice that its sender had then.
func (j *judge) judgeMember(a arrival) {
	l, since := a.letter, max(a.letter.first, a.letter.unleftAt)
	if j.lostDisk(l.from, l.first, a.at) || since > a.at { // it may have left before the outbox said that it had not
		since = l.first
	}
	oldest := len(j.rosters)
	for _, h := range j.callers[l.from].heard {
		if since <= h.at && h.at <= a.at {
			oldest = min(oldest, max(0, h.roster))
		}
	}
	if !slices.ContainsFunc(j.rosters[oldest:], func(r roster) bool { return r.from <= a.at && slices.Contains(r.Members, j.name(a.member)) }) {
		j.broken(report.Wrong, "role_dismissed", l, "came to %s at %s, though it had not left at %s, when its sender knew that to be no member", j.name(a.member), a.at, since)
	}
}

// noticedAfter is how long a sender may take to see that a member stores nothing.
const noticedAfter = 15 * time.Second

// judgeSpoilt checks that a member whose disk fails or hangs gets no letter long after one that it could not store.
func (j *judge) judgeSpoilt(l *letter) {
	var spoilt time.Duration
	for _, f := range j.Scenario.Faults {
		if f.At > l.leftAt || f.Action.OnLink() || j.name(f.Target) != l.leftFor {
			continue
		}
		if f.Action == scenario.FailDisk {
			spoilt = cmp.Or(spoilt, f.At)
		} else if f.Action == scenario.MendDisk || f.Action.LosesDisk() {
			spoilt = 0
		}
	}
	unstored := func(earlier *letter) bool {
		settled := slices.ContainsFunc(earlier.states, func(s state) bool { return s.at <= l.leftAt && s.Reason != mail.Unconfirmed })
		return earlier.leftIn == l.leftIn && earlier.leftFor == l.leftFor && earlier.first > spoilt && earlier.leftAt+noticedAfter < l.first && !settled
	}
	if spoilt != 0 && slices.ContainsFunc(j.callers[l.from].own, unstored) && !j.struck(l.from, spoilt, l.leftAt, func(a scenario.Action) bool { return a == scenario.Kill }) {
		j.broken(report.Late, "role_swallowed", l, "left for %s, whose disk had stored none since %s", l.leftFor, spoilt)
	}
}
