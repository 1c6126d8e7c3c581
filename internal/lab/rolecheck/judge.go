package rolecheck

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/programs"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

// Counts say how much a judgement rests on, and how often one of the promises' limits was met.
type Counts struct {
	Accepted, Arrived int
	ByLaterMember     int // than the first
	FailedEarly       int // as their sender lost history
	Passed            int // at every member, and so left waiting for their deadlines
	OldImage          int
	DoneAlone         int
}

// Add takes in those of another run.
func (c *Counts) Add(d Counts) {
	*c = Counts{c.Accepted + d.Accepted, c.Arrived + d.Arrived, c.ByLaterMember + d.ByLaterMember, c.FailedEarly + d.FailedEarly, c.Passed + d.Passed, c.OldImage + d.OldImage, c.DoneAlone + d.DoneAlone}
}

func (c Counts) String() string {
	return fmt.Sprintf("To a role: %d accepted, %d arrived, %d of them at a later member, %d failed early and %d were passed after a lost disk; limits: %d old_image, %d done_alone",
		c.Accepted, c.Arrived, c.ByLaterMember, c.FailedEarly, c.Passed, c.OldImage, c.DoneAlone)
}

type judge struct {
	*Set
	counts Counts
	found  []programs.Finding
	got    map[*letter][]arrival
}

// Others lists the letters to the role once for each member that they may have left for. Like any letter that is unsettled or
// unread at a loss there, each then holds up its sender's later mail while that member is half open.
func (s *Set) Others() (others []history.Other) {
	for _, l := range s.letters {
		over, servedBy := wire.Never, identity.Name("")
		if i := slices.IndexFunc(l.states, func(st state) bool { return st.Reason != mail.Unconfirmed }); i >= 0 {
			over, servedBy = l.states[i].at, l.states[i].ServedBy
			if l.states[i].State == mail.Delivered {
				over = max(over, s.readAt(l))
			}
		}
		for _, c := range s.callers {
			if name := s.name(c.index); slices.Contains(s.everMembers(), name) && (servedBy == "" || servedBy == name) {
				others = append(others, history.Other{From: l.from, To: c.index, Offered: l.first, Repeated: l.last, Over: over})
			}
		}
	}
	return others
}

func (s *Set) readAt(l *letter) time.Duration {
	if i := slices.IndexFunc(s.arrivals, func(a arrival) bool { return a.letter == l }); i >= 0 {
		return s.arrivals[i].at
	}
	return wire.Never
}

// lastWait is ten times what the promises allow.
const lastWait = 5 * time.Minute

// Judge lets a network whose scenario has ended run on, and then holds what the programs saw against the promises.
func (s *Set) Judge() ([]programs.Finding, Counts) {
	j := &judge{Set: s, got: map[*letter][]arrival{}}
	reached := j.probe()
	j.judgeArrivals()
	for _, l := range s.letters {
		j.judgeStates(l)
		j.judgeSpoilt(l)
	}
	for _, c := range s.callers {
		j.judgeWaits(c, reached[c.index])
	}
	return j.found, j.counts
}

func (j *judge) broken(harm report.Harm, kind string, l *letter, format string, args ...any) {
	what := fmt.Sprintf("role letter %d of %s, offered at %s, ", l.index, j.name(l.from), l.first) + fmt.Sprintf(format, args...)
	j.found = append(j.found, programs.Finding{Harm: harm, Kind: kind, What: what})
}

// struck reports whether a node met such a fault in a span of time.
func (j *judge) struck(v int, from, to time.Duration, such func(scenario.Action) bool) bool {
	return slices.ContainsFunc(j.Scenario.Faults, func(f scenario.Fault) bool { return such(f.Action) && f.Target == v && from <= f.At && f.At <= to })
}

func (j *judge) lostDisk(v int, from, to time.Duration) bool {
	return j.struck(v, from, to, scenario.Action.LosesDisk)
}

func (j *judge) onImage(v int, from, to time.Duration) bool {
	return j.struck(v, from, to, func(a scenario.Action) bool { return a == scenario.RollbackImage })
}

func (s *Set) everMembers() []identity.Name {
	last := s.rosters[len(s.rosters)-1]
	return slices.Concat(last.Members, last.Former)
}

func (j *judge) someMember(such func(v int) bool) bool {
	return slices.ContainsFunc(j.callers, func(c *caller) bool { return slices.Contains(j.everMembers(), j.name(c.index)) && such(c.index) })
}

// withinLimits reports whether a limit of the promises lets a letter that one member has read be taken for new, by a time.
func (j *judge) withinLimits(l *letter, member int, by time.Duration) bool {
	switch {
	case j.onImage(l.from, l.first, by) || j.onImage(member, l.first, by):
		j.counts.OldImage++
	case j.lostDisk(l.from, l.first, l.last) && j.lostDisk(member, l.first, by): // its key was repeated after a loss at each end
		j.counts.DoneAlone++
	default:
		return false
	}
	return true
}

// couldHaveAsked reports whether a sender's image is the only loss between a letter's arrivals at two members, and both were
// in reach from 30 s before that restore. Either may have had it first, as one that is off reads late.
func (j *judge) couldHaveAsked(l *letter, first, second arrival) bool {
	losses := slices.DeleteFunc(slices.Clone(j.Scenario.Faults), func(f scenario.Fault) bool { return !f.Action.LosesDisk() || f.At > second.at })
	if len(losses) != 1 || losses[0].Action != scenario.RollbackImage || losses[0].Target != l.from || first.member == second.member {
		return false
	}
	timeline, edges := j.Scenario.Timeline(), j.Scenario.Edges()
	started := timeline.Nodes[l.from].Next(losses[0].At).To
	reached := []int{l.from}
	for i := 0; i < len(reached); i++ {
		since := started - 30*time.Second
		if i == 0 {
			since = started
		}
		for _, e := range edges[reached[i]] {
			if !slices.Contains(reached, e.Friend) && timeline.Links[e.Link].UpThrough(since, second.at) {
				reached = append(reached, e.Friend)
			}
		}
	}
	return started <= second.at && slices.Contains(reached, first.member) && slices.Contains(reached, second.member)
}

func (j *judge) judgeArrivals() {
	latest := map[[2]int]*letter{} // by sender and member
	for _, a := range j.arrivals {
		l, pair, before := a.letter, [2]int{a.letter.from, a.member}, j.got[a.letter]
		j.got[l] = append(before, a)
		j.judgeMember(a)
		switch later := latest[pair]; {
		case a.Role != role || a.From != j.name(l.from) || !bytes.Equal(a.Body, l.Body) || l.id != "" && a.ID != l.id || !slices.Contains(j.everMembers(), j.name(a.member)):
			j.broken(report.Wrong, "role_misdelivered", l, "came to %s as %s from %s for %q", j.name(a.member), a.ID, a.From, a.Role)
		case l.last == 0 && l.first != 0:
			j.broken(report.Wrong, "role_status", l, "was refused, but arrived")
		case len(before) > 0:
			if j.couldHaveAsked(l, before[0], a) || !(a.Recovered && a.member == before[0].member) && !j.withinLimits(l, before[0].member, a.at) {
				j.broken(report.Wrong, "role_duplicated", l, "arrived at %s at %s, and at %s at %s", j.name(before[0].member), before[0].at, j.name(a.member), a.at)
			}
		case later == nil || later.index < l.index:
			latest[pair] = l
		case a.Recovered, l.last >= later.first && (l.firstAccepted > later.first || j.lostDisk(l.from, l.first, l.last)): // a repeat has taken its place
		case j.onImage(l.from, l.first, a.at):
			j.counts.OldImage++
		default:
			j.broken(report.Wrong, "role_reordered", l, "arrived at %s at %s, after letter %d", j.name(a.member), a.at, later.index)
		}
	}
}

func (j *judge) judgeStates(l *letter) {
	got := j.got[l]
	if l.accepted {
		j.counts.Accepted++
	}
	if len(got) > 0 {
		j.counts.Arrived++
		if j.name(got[0].member) != j.rosters[0].Members[0] {
			j.counts.ByLaterMember++
		}
	}
	for i, s := range l.states {
		senderLost := j.lostDisk(l.from, l.first, s.at)
		stepped := j.struck(l.from, 0, s.at, func(a scenario.Action) bool { return a == scenario.StepClock })
		switch early := s.State == mail.Failed && s.at < l.first+l.Deadline && !l.cancelled && !l.beforeNotice && !stepped; {
		case s.To != role:
			j.broken(report.Wrong, "role_status", l, "is said to be for %s", s.To)
		case s.State == mail.Delivered:
			j.judgeDelivered(l, s)
		case s.Reason == mail.Unknown:
			if !j.lostDisk(l.from, 0, s.at) && !j.someMember(func(v int) bool { return j.lostDisk(v, 0, s.at) }) {
				j.broken(report.Wrong, "role_status", l, "was unknown at %s, though no disk of its ends was lost", s.at)
			}
		case s.Reason == mail.Expired && len(got) > 0 && !j.failureMayBeLost(l, s.at, got[0].at) && !j.withinLimits(l, got[0].member, max(s.at, got[0].at)):
			j.broken(report.Wrong, "role_status", l, "expired at %s, but arrived at %s", s.at, got[0].at)
		case early && (senderLost || j.onImage(l.from, 0, s.at)):
			j.counts.FailedEarly += int(wire.Bit(i == 0, 1))
		case early:
			j.broken(report.Wrong, "role_status", l, "was %s at %s, before its deadline", s.Reason, s.at)
		}
	}
}

// failureMayBeLost reports whether a key was repeated after its sender lost the disk that had its outcome, and a member its refusal.
func (j *judge) failureMayBeLost(l *letter, failed, arrived time.Duration) bool {
	lost := failed < arrived && j.lostDisk(l.from, failed, l.last) && j.someMember(func(v int) bool { return j.lostDisk(v, l.first, arrived) })
	j.counts.DoneAlone += int(wire.Bit(lost, 1))
	return lost
}

func (j *judge) judgeDelivered(l *letter, s state) {
	got := j.got[l]
	member := slices.IndexFunc(j.callers, func(c *caller) bool { return j.name(c.index) == s.ServedBy })
	switch {
	case member < 0:
		if !j.lostDisk(l.from, 0, s.at) {
			j.broken(report.Wrong, "role_status", l, "was delivered at %s, by nobody", s.at)
		}
	case len(got) == 0:
		if j.Net.Running(s.ServedBy) && !j.lostDisk(member, l.first, wire.Never) {
			j.broken(report.Loss, "role_lost", l, "was delivered at %s, but %s never got it", s.at, s.ServedBy)
		}
	case !slices.ContainsFunc(got, func(a arrival) bool { return a.member == member }) && !j.withinLimits(l, got[0].member, s.at):
		j.broken(report.Wrong, "role_status", l, "was served by %s, but arrived at %s", s.ServedBy, j.name(got[0].member))
	}
}

// probe has each sender write to each member by its own name, and returns the members that such mail has reached in good time.
func (j *judge) probe() map[int][]identity.Name {
	ids, reached := map[*caller][]string{}, map[int][]identity.Name{}
	j.Net.Run(time.Minute)
	for _, c := range j.callers {
		for _, member := range j.everMembers() {
			if len(c.own) > 0 && j.Net.Running(j.name(c.index)) {
				j.Net.Do(j.name(c.index), func(n *node.Node, now time.Duration) {
					n.Send(now, mail.Offer{To: member}, func(a mail.Accepted, _ error) { ids[c] = append(ids[c], a.ID) })
				})
			}
		}
	}
	j.Net.Run(time.Minute)
	for _, c := range j.callers {
		for _, id := range ids[c] {
			j.Net.Do(j.name(c.index), func(n *node.Node, now time.Duration) {
				if o, _ := n.Sent(now, id); o.State == mail.Delivered && o.To != j.name(c.index) {
					reached[c.index] = append(reached[c.index], o.To)
				}
			})
		}
	}
	j.Net.Run(lastWait)
	return reached
}

// passedEverywhere reports whether a letter's sender has lost its disk since, and each of those members may have had other mail
// of that sender after it. It can then go to none of them in order.
func (j *judge) passedEverywhere(l *letter, members []identity.Name) bool {
	isClear := func(member identity.Name) bool {
		laterLetter := func(other *letter) bool {
			arrived := slices.ContainsFunc(j.got[other], func(a arrival) bool { return a.at >= l.first && j.name(a.member) == member })
			unknown := slices.ContainsFunc(other.states, func(s state) bool {
				return s.Reason == mail.Unknown && s.at >= l.first && (s.ServedBy == "" || s.ServedBy == member)
			})
			return other != l && (arrived || unknown || other.index > l.index && other.leftFor == member)
		}
		laterRow := func(r scenario.Row) bool { return r.From == l.from && r.At >= l.first && j.name(r.To) == member }
		return member != j.name(l.from) && !slices.ContainsFunc(j.callers[l.from].own, laterLetter) && !slices.ContainsFunc(j.Scenario.Traffic, laterRow)
	}
	return j.lostDisk(l.from, l.first, wire.Never) && !slices.ContainsFunc(members, isClear)
}

// judgeWaits checks that each pending letter waits for a member that other mail does not reach either.
func (j *judge) judgeWaits(c *caller, reached []identity.Name) {
	if len(reached) == 0 {
		return
	}
	var waiting []mail.Waiting
	var known identity.Role
	j.Net.Do(j.name(c.index), func(n *node.Node, now time.Duration) {
		waiting, _, _ = n.Outbox(now, "", 1<<20)
		known, _ = n.Role(role)
	})
	anyDead := slices.ContainsFunc(j.callers, func(other *caller) bool { return !j.Net.Running(j.name(other.index)) }) // a refusal needs its node's friends
	out := func(name identity.Name) bool { return name != j.name(c.index) && !slices.Contains(reached, name) }
	for _, w := range waiting {
		i := slices.IndexFunc(c.own, func(l *letter) bool { return l.id == w.ID })
		switch {
		case i < 0, w.ServedBy != "" && out(w.ServedBy), w.WaitingFor == mail.ForHistory:
		case !slices.ContainsFunc(known.Members, func(name identity.Name) bool { return slices.Contains(reached, name) }):
		case (w.State == mail.Failed || w.WaitingFor == mail.ForMembers && j.lostDisk(c.index, 0, wire.Never)) && (anyDead || slices.ContainsFunc(j.everMembers(), out)):
		case w.WaitingFor == mail.ForTurn && j.passedEverywhere(c.own[i], known.Members):
			j.counts.Passed++
		default:
			j.broken(report.Stuck, "role_stuck", c.own[i], "is still %s %s, and waits for %s at %q, though %s can be reached", w.State, w.Reason, w.WaitingFor, w.ServedBy, reached)
		}
	}
}
