package check

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// drowned is a line of four, in which node 2 starts on an empty disk at 62 s. Its friend 3 is off from 59 s until that time.
func drowned(t *testing.T, until float64) run {
	r := line(4)
	r.h.End = sec(400)
	r.outage(scenario.Kill, 3, 59, until)
	r.loseDisk(scenario.Wipe, 2, 60)
	return r
}

func (l letter) halfOpen() letter {
	l.h.Offers[l.row].Partial = true
	return l
}

func TestAHalfOpenNodeOwesNewMail(t *testing.T) {
	for name, c := range map[string]struct {
		play func(r run)
		want []string
	}{
		"it sends":            {func(r run) { r.send(100, 2, 0).halfOpen().deliver(101) }, nil},
		"it refuses":          {func(r run) { r.offer(100, 2, 0, history.CatchingUp) }, []string{"late_resume"}},
		"it refuses at first": {func(r run) { r.offer(91, 2, 0, history.CatchingUp) }, nil},
		"it sends late":       {func(r run) { r.send(100, 2, 0).halfOpen().deliver(131) }, []string{"late_resume"}},
		"its outcome is late": {func(r run) {
			r.send(100, 2, 3).deadline(5).halfOpen().state(110, history.Unconfirmed).state(310, history.Expired)
		}, []string{"false_status"}},
		"it takes a first":      {func(r run) { r.send(100, 0, 2).deliver(101) }, nil},
		"it takes a first late": {func(r run) { r.send(100, 0, 2).deliver(131) }, []string{"late_resume"}},
		"another letter may be under way": {func(r run) {
			r.h.Others = []history.Other{{From: 0, To: 2, Offered: sec(50), Over: sec(102)}}
			r.send(100, 0, 2).deliver(131)
		}, nil},
		"another letter is over": {func(r run) {
			r.h.Others = []history.Other{{From: 0, To: 2, Offered: sec(50), Over: sec(100)}, {From: 0, To: 2, Offered: sec(90), Over: forever}}
			r.send(100, 0, 2).deliver(131)
		}, []string{"late_resume"}},
		"all earlier was read": {func(r run) { r.send(10, 0, 2).deliver(11); r.send(100, 0, 2).deliver(131) }, []string{"late_resume"}},
		"its old mail waits": {func(r run) {
			r.outage(scenario.Cut, 0, 40, 70)
			r.send(50, 2, 0).deadline(30).state(310, history.Expired)
			r.send(100, 2, 1).halfOpen().deliver(101)
		}, nil},
		"a whole node's does not": {func(r run) {
			r.outage(scenario.Cut, 0, 40, 70)
			r.send(50, 2, 0).deadline(30).state(310, history.Expired)
			r.send(100, 2, 1).deliver(101)
		}, []string{"false_status"}},
		"its sender is half open too": {func(r run) {
			r.outage(scenario.Kill, 0, 59, 300)
			r.loseDisk(scenario.Wipe, 1, 60)
			r.send(100, 1, 2).deadline(900).halfOpen().deliver(310)
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := drowned(t, 300)
			c.play(r)
			r.expect(t, c.want...)
		})
	}
}

func TestAnUnreadLetterHoldsUpOnlyItsSender(t *testing.T) {
	for from, want := range [][]string{nil, {"late_resume"}} {
		r := drowned(t, 300)
		r.outage(scenario.Neglect, 2, 5, 62)
		r.send(10, 0, 2).deadline(30).state(11, history.Delivered).read(310)
		r.send(100, from, 2).deadline(900).deliver(311)
		r.expect(t, want...)
	}
}

func TestWithNoCursorAnAcknowledgementNeedsTwoCopies(t *testing.T) {
	for ackedAt, want := range map[float64][]string{11: {"late_resume"}, 58.9: nil} {
		r := drowned(t, 300)
		r.s.Faults[0].At = sec(60)
		r.h.Clients = scenario.NoCursor
		l := r.send(10, 0, 2).deliver(11)
		r.h.Acks = []history.Ack{{Node: 2, At: sec(ackedAt), Answered: sec(ackedAt), ID: l.id()}}
		r.send(100, 0, 2).deadline(900).deliver(311)
		r.expect(t, want...)
	}
}

func TestOnlyAFailedLetterIsAbandoned(t *testing.T) {
	for name, c := range map[string]struct {
		offered, deadline, friendBack float64
		want                          []string
	}{
		"it was under way":    {59.9, 20, 300, nil},
		"it had not left":     {65, 15, 300, []string{"false_status"}},
		"it is still pending": {59.9, 900, 300, []string{"false_status"}},
		"no friend was dark":  {59.9, 20, 59.5, []string{"false_status"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := drowned(t, c.friendBack)
			r.send(c.offered, 0, 2).deadline(c.deadline).state(81, history.Unknown)
			r.send(70, 0, 2).deliver(82)
			r.expect(t, c.want...)
		})
	}
}

// Node 2 has the friends 1 and 3, and its old letter waits for node 0 from 50 s.
func TestOldMailMayFailOnlyIfHalfOpenMailHasPassedItUnbeknownToFriends(t *testing.T) {
	for name, c := range map[string]struct {
		offFrom, offUntil float64 // friend 1
		newTo             int
		want              []string
	}{
		"the friends take turns":               {40, 61, 0, nil},
		"the new mail is to another name":      {40, 61, 1, []string{"late_resume"}},
		"the friend was off before the letter": {5, 10, 0, []string{"late_resume"}},
		"the friend left after the letter":     {55, 61, 0, []string{"late_resume"}},
		"the friend came back too late":        {55, 90, 0, nil},
		"the friend left after the new mail":   {105, 110, 0, []string{"late_resume"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := drowned(t, 120)
			r.outage(scenario.Cut, 0, 40, 70)
			r.outage(scenario.Kill, 1, c.offFrom, c.offUntil)
			r.send(50, 2, 0).deadline(200).state(250, history.Expired)
			r.send(100, 2, c.newTo).halfOpen().deliver(101)
			r.expect(t, c.want...)
		})
	}
}

func TestNothingIsExcusedThatARecordInHandWouldAvoid(t *testing.T) {
	for name, c := range map[string]struct {
		play func(r run)
		want []string
	}{
		"a letter is outrun": {func(r run) {
			r.outage(scenario.Cut, 0, 40, 70)
			r.send(50, 2, 0).deadline(300).state(350, history.Expired)
			r.send(100, 2, 0).halfOpen().deliver(101)
		}, []string{"late_resume"}},
		"later mail waits for it": {func(r run) {
			r.outage(scenario.Cut, 0, 40, 70)
			r.send(50, 2, 0).deadline(900).deliver(301)
			r.send(100, 2, 0).deadline(900).halfOpen().deliver(302)
		}, nil},
		"an outcome comes again": {func(r run) {
			l := r.send(10, 2, 0).deliver(11)
			l.call(100, history.Repeat, history.Accepted, l.id()).state(101, history.Delivered)
			r.h.FollowUps[0].Partial, r.h.Outcomes[1].Warned = true, true
		}, []string{"false_status"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := drowned(t, 300)
			c.play(r)
			r.h.Offers[0].Copies = 3
			r.expect(t, c.want...)
		})
	}
}

func TestARepeatGetsItsOutcomeAnewOnlyOnceThatIsForgotten(t *testing.T) {
	again := func(r run, disk int64, later int, repeated bool) {
		r.s.Nodes[0].DiskSize = disk
		l := r.send(1, 0, 2).deliver(2)
		for range later {
			r.send(3, 0, 2).sized(0).deliver(4)
		}
		if l.state(50, history.Delivered); repeated {
			l.call(50, history.Repeat, history.Accepted, l.id())
		}
	}
	runCases(t, map[string]func(run){
		"ok: it is forgotten":            func(r run) { again(r, 640_000, 1000, true) },
		"false_status: it is remembered": func(r run) { again(r, 640_000, 999, true) },
		"false_status: a larger disk":    func(r run) { again(r, 1<<20, 1000, true) },
		"false_status: no repeat":        func(r run) { again(r, 640_000, 1000, false) },
		"false_status: one more was refused": func(r run) {
			again(r, 640_000, 999, true)
			r.offer(5, 0, 2, history.Rejected)
		},
		"false_status: one more ended after the repeat": func(r run) {
			again(r, 640_000, 999, true)
			r.send(49, 0, 2).deliver(51)
		},
	})
}

func TestAHalfOpenNodeOwesNewMailUntilItsSmallDiskIsCrowded(t *testing.T) {
	for disk, want := range map[int64][]string{100_000: nil, 200_000: {"late_resume"}} {
		r := drowned(t, 300)
		r.s.Nodes[2].DiskBytes = disk
		r.send(10, 1, 2).sized(60_000).deliver(20)
		r.send(100, 0, 2).deadline(900).deliver(311)
		r.expect(t, want...)
	}
}

func TestMailThatWasFreedDoesNotCrowdAHalfOpenNode(t *testing.T) {
	forty := func(each func(r run)) func(run) {
		return func(r run) {
			r.s.Nodes[2].DiskBytes = 2 << 20
			for range 40 {
				each(r)
			}
			r.send(100, 0, 2).deadline(900).deliver(311)
		}
	}
	for name, c := range map[string]struct {
		play func(run)
		want []string
	}{
		"it was read long before":      {forty(func(r run) { r.send(10, 1, 2).sized(60_000).deliver(20) }), []string{"late_resume"}},
		"it was delivered long before": {forty(func(r run) { r.send(10, 2, 1).sized(60_000).deliver(20) }), []string{"late_resume"}},
		"it was read just before":      {forty(func(r run) { r.send(40, 1, 2).sized(60_000).deliver(50) }), nil},
		"it came afterwards":           {forty(func(r run) { r.send(95, 1, 2).sized(60_000).deliver(99) }), nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := drowned(t, 300)
			c.play(r)
			r.expect(t, c.want...)
		})
	}
}
