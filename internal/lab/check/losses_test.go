package check

import (
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func (r run) step(at float64, node int, by time.Duration) {
	r.s.Faults = append(r.s.Faults, scenario.Fault{At: sec(at), Action: scenario.StepClock, Target: node, Detail: scenario.Detail{Step: by}})
}

func (r run) disturb(from, to float64, link int, loss float64) {
	r.outage(scenario.Disturb, link, from, to)
	r.s.Faults[len(r.s.Faults)-2].Air.Loss = loss
}

func TestFaultsThatOnlyTheSimulatorPlays(t *testing.T) {
	parted := func(r run) letter { r.fault(0, scenario.Cut, 1); return r.send(1, 0, 2) }
	runCases(t, map[string]func(run){
		"false_status: a step while running excuses nothing": func(r run) { r.step(10, 0, time.Hour); parted(r).state(11, history.Unconfirmed) },
		"false_status: nor does one long before a kill": func(r run) {
			r.step(10, 0, time.Hour)
			r.outage(scenario.Kill, 0, 20, 21)
			parted(r).state(22, history.Unconfirmed)
		},
		"ok: a step while off looks like time": func(r run) {
			r.outage(scenario.Kill, 0, 20, 22)
			r.step(21, 0, time.Hour)
			parted(r).state(23, history.Unconfirmed)
		},
		"ok: time off does not count if the clock went back": func(r run) {
			r.outage(scenario.Kill, 0, 20, 40)
			r.step(21, 0, -time.Hour)
			parted(r).state(125, history.Unconfirmed)
		},
		"false_status: but running time does": func(r run) {
			r.outage(scenario.Kill, 0, 20, 40)
			r.step(21, 0, -time.Hour)
			parted(r).state(140, history.Unconfirmed)
		},
		"ok: refused for a full disk":        func(r run) { r.outage(scenario.FillDisk, 0, 5, 50); r.offer(40, 0, 2, history.DiskFull) },
		"late_resume: refused long after it": func(r run) { r.outage(scenario.FillDisk, 0, 5, 50); r.offer(81, 0, 2, history.DiskFull) },
		"late_resume: a full relay must relay": func(r run) {
			r.s.Nodes = append(r.s.Nodes, scenario.Node{Name: "n3"})
			r.link(2, 3, 250)
			r.outage(scenario.FillDisk, 1, 0, 50)
			r.send(1, 0, 2).deliver(51)
		},
		"late_resume: the destination's only friend is full": func(r run) { r.outage(scenario.FillDisk, 1, 0, 50); r.send(1, 0, 2).deliver(51) },
		"late_resume: the sender's only friend is full":      func(r run) { r.outage(scenario.FillDisk, 1, 0, 50); r.offer(40, 0, 2, history.DiskFull) },
		"late_resume: the only friend cannot write":          func(r run) { r.outage(scenario.FailDisk, 1, 0, 50); r.send(1, 0, 2).deliver(51) },
		"late_resume: a full sender must send":               func(r run) { r.outage(scenario.FillDisk, 0, 2, 50); r.send(1, 0, 2).deliver(51) },
		"false_status: and must fail in time":                func(r run) { r.outage(scenario.FillDisk, 0, 2, 150); parted(r).state(151, history.Unconfirmed) },
		"ok: but not with a failing disk":                    func(r run) { r.outage(scenario.FailDisk, 0, 2, 150); parted(r).state(151, history.Unconfirmed) },
		"ok: a client that does not read":                    func(r run) { r.outage(scenario.Neglect, 2, 0, 50); r.send(1, 0, 2).deliver(50) },
		"ok: too lossy for a path":                           func(r run) { r.disturb(0, 50, 1, 0.51); r.send(1, 0, 2).deliver(51) },
		"late_resume: half is not too lossy":                 func(r run) { r.disturb(0, 50, 1, 0.5); r.send(1, 0, 2).deliver(51) },
		"ok: a new address is a new path":                    func(r run) { r.fault(20, scenario.Move, 1); r.send(1, 0, 2).deliver(45) },
	})
}

func (r run) giveUp(at float64, node, link int) {
	r.s.Faults = append(r.s.Faults, scenario.Fault{At: sec(at), Action: scenario.GiveUp, Target: node, Link: link})
}

func (l letter) ack(at float64) letter {
	l.h.Acks = append(l.h.Acks, history.Ack{Node: l.s.Traffic[l.row].To, At: sec(at), Answered: sec(at + 0.1), ID: l.id()})
	return l
}

func (l letter) call(at float64, call history.Call, answer history.Answer, id history.ID) letter {
	l.h.FollowUps = append(l.h.FollowUps, history.FollowUp{Offer: history.Offer{Row: l.row, At: sec(at), Answered: sec(at), Answer: answer, ID: id}, Call: call})
	return l
}

// withLeaf gives node 2 of the line a second friend, node 3, over link 2.
func withLeaf(cases map[string]func(run)) map[string]func(run) {
	for name, script := range cases {
		cases[name] = func(r run) {
			r.s.Nodes = append(r.s.Nodes, scenario.Node{Name: "n3"})
			r.link(2, 3, 250)
			script(r)
		}
	}
	return cases
}

func TestANodeThatLostItsDiskWaitsForAllItsFriends(t *testing.T) {
	dark := func(r run) {
		r.s.Nodes[1].CopyBytes = 1 // with no room at its other friend, it owes nothing while half open
		r.outage(scenario.Kill, 3, 0, 60)
		r.loseDisk(scenario.Wipe, 2, 1)
	}
	runCases(t, withLeaf(map[string]func(run){
		"ok: arrives 30 s after the friend is back": func(r run) { dark(r); r.send(5, 0, 2).deliver(90) },
		"late_resume: just after":                   func(r run) { dark(r); r.send(5, 0, 2).deliver(90.001) },
		"ok: refuses until then":                    func(r run) { dark(r); r.offer(89, 2, 0, history.CatchingUp) },
		"late_resume: refuses after":                func(r run) { dark(r); r.offer(90, 2, 0, history.CatchingUp) },
		"ok: shows no outcome until then": func(r run) {
			dark(r)
			r.fault(0, scenario.Cut, 0)
			r.send(0.5, 2, 0).deadline(9).state(92, history.Unconfirmed)
		},
		"false_status: shows none after": func(r run) {
			dark(r)
			r.fault(0, scenario.Cut, 0)
			r.send(0.5, 2, 0).deadline(9).state(93, history.Unconfirmed)
		},
		"late_resume: a plain restart does not wait": func(r run) {
			r.outage(scenario.Kill, 3, 0, 60)
			r.outage(scenario.Kill, 2, 1, 3)
			r.send(5, 0, 2).deliver(61)
		},
		"late_resume: the friend is in reach by another path": func(r run) {
			r.link(1, 3, 250)
			r.outage(scenario.Cut, 2, 0, 60)
			r.loseDisk(scenario.Wipe, 2, 1)
			r.send(5, 0, 2).deliver(61)
		},
		"ok: an image meets its sign only over a link": func(r run) {
			r.link(1, 3, 250)
			r.fault(0, scenario.Snapshot, 2)
			r.outage(scenario.Cut, 2, 0, 60)
			r.loseDisk(scenario.RollbackImage, 2, 1)
			r.offer(61, 2, 0, history.CatchingUp)
		},
		"late_resume: the friend went only later": func(r run) {
			r.loseDisk(scenario.Wipe, 2, 1)
			r.fault(33.001, scenario.Kill, 3)
			r.send(40, 0, 2).deliver(71)
		},
		"ok: arrives 30 s after a give-up":   func(r run) { dark(r); r.giveUp(20, 2, 2); r.send(15, 0, 2).deliver(50) },
		"late_resume: later after a give-up": func(r run) { dark(r); r.giveUp(20, 2, 2); r.send(15, 0, 2).deliver(50.001) },
		"ok: a kill may have undone a give-up": func(r run) {
			dark(r)
			r.giveUp(20, 2, 2)
			r.outage(scenario.Kill, 2, 21, 22)
			r.send(50, 0, 2).deliver(90)
		},
		"ok: the next catch-up waits for that friend again": func(r run) {
			dark(r)
			r.giveUp(20, 2, 2)
			r.outage(scenario.Kill, 3, 99, 120)
			r.loseDisk(scenario.Wipe, 2, 100)
			r.send(110, 0, 2).deliver(150)
		},
		"late_resume: a friend that was given up is a path again": func(r run) {
			dark(r)
			r.giveUp(20, 2, 2)
			r.send(70, 0, 3).deliver(100.001)
		},
	}))
}

func TestExpiredWaitsForTheDestinationsFriends(t *testing.T) {
	overdue := func(r run) letter {
		r.outage(scenario.Cut, 0, 0, 20)
		r.outage(scenario.Kill, 3, 0, 60)
		return r.send(1, 0, 2).deadline(5).state(6, history.Unconfirmed)
	}
	runCases(t, withLeaf(map[string]func(run){
		"ok: 30 s after the last is back":       func(r run) { overdue(r).state(90, history.Expired) },
		"false_status: just after":              func(r run) { overdue(r).state(90.001, history.Expired) },
		"false_status: delivered does not wait": func(r run) { overdue(r).read(21).state(51, history.Delivered) },
	}))
}

func TestUnknown(t *testing.T) {
	short := func(r run) letter { return r.send(100, 0, 2).deadline(10) }
	doubt := func(r run, at float64) { r.loseDisk(scenario.Wipe, 2, at); r.loseDisk(scenario.Wipe, 3, at) }
	runCases(t, withLeaf(map[string]func(run){
		"ok: a friend lost its disk too": func(r run) { doubt(r, 101); short(r).state(110, history.Unconfirmed).state(115, history.Unknown) },
		"ok: before the deadline":        func(r run) { doubt(r, 101); short(r).state(109, history.Unknown) },
		"false_status: it cannot have left": func(r run) {
			r.outage(scenario.Cut, 0, 99, 105)
			doubt(r, 101)
			short(r).state(110, history.Unknown)
		},
		"ok: a friend was given up": func(r run) {
			r.fault(0, scenario.Kill, 3)
			r.loseDisk(scenario.Wipe, 2, 101)
			r.giveUp(104, 2, 2)
			short(r).state(110, history.Unknown)
		},
		"false_status: the sender has restarted":      func(r run) { doubt(r, 1); r.outage(scenario.Kill, 0, 101, 102); short(r).state(110, history.Unknown) },
		"false_status: the destination has restarted": func(r run) { doubt(r, 1); r.outage(scenario.Kill, 2, 99, 105); short(r).state(110, history.Unknown) },
		"false_status: killed again as it caught up":  func(r run) { doubt(r, 80); r.outage(scenario.Kill, 2, 83, 105); short(r).state(110, history.Unknown) },
		"false_status: lost just before the offer":    func(r run) { doubt(r, 97); short(r).state(110, history.Unknown) },
		"false_status: the sender restarts with its only friend": func(r run) {
			doubt(r, 1)
			r.outage(scenario.Kill, 0, 101, 102)
			r.outage(scenario.Kill, 1, 101, 102)
			short(r).state(110, history.Unknown)
		},
		"false_status: lost before the offer": func(r run) { doubt(r, 1); short(r).state(110, history.Unknown) },
		"false_status: lost only afterwards":  func(r run) { doubt(r, 120); short(r).state(110, history.Unknown) },
		"false_status: the friends have it":   func(r run) { r.loseDisk(scenario.Wipe, 2, 101); short(r).state(110, history.Unknown) },
		"false_status: the friend was refilled": func(r run) {
			r.loseDisk(scenario.Wipe, 3, 1)
			r.loseDisk(scenario.Wipe, 2, 101)
			short(r).state(110, history.Unknown)
		},
		"false_status: a friend is only away": func(r run) {
			r.fault(0, scenario.Kill, 3)
			r.loseDisk(scenario.Wipe, 2, 101)
			short(r).state(110, history.Unknown)
		},
		"false_status: early, after a kill":         func(r run) { r.outage(scenario.Kill, 2, 1, 2); short(r).read(101).state(102, history.Unknown) },
		"false_status: a kill that lost no history": func(r run) { r.outage(scenario.Kill, 2, 101, 105); short(r).state(110, history.Unknown) },
		"late_resume: neither arrives nor ends":     func(r run) { doubt(r, 101); r.send(100, 0, 2).deadline(500) },
	}))
}

func TestFriendsThatComeAndGo(t *testing.T) {
	// Node 2 has the friends 1 and 3, and loses its disk while a letter is on its way.
	lost := func(r run, removed float64, by scenario.Way) {
		r.s.Nodes = append(r.s.Nodes, scenario.Node{Name: "n3"})
		r.link(2, 3, 250)
		r.link(0, 3, 250)
		r.s.Faults = append(r.s.Faults, scenario.Fault{At: sec(removed), Action: scenario.Unfriend, Target: 1, Detail: scenario.Detail{Way: by}})
		r.loseDisk(scenario.Wipe, 2, 101)
		r.send(100, 0, 2).state(110, history.Unknown)
	}
	strangerLost := func(r run) {
		r.s.Nodes = append(r.s.Nodes, scenario.Node{Name: "n3"})
		r.link(2, 3, 250)
		r.link(0, 3, 250)
		r.s.Links[2].Later = true
		r.loseDisk(scenario.Wipe, 3, 10)
		r.loseDisk(scenario.Wipe, 2, 101)
		r.send(100, 0, 2).state(110, history.Unknown)
	}
	runCases(t, map[string]func(run){
		"ok: no path before they are friends": func(r run) {
			r.s.Links[1].Later = true
			r.fault(50, scenario.Befriend, 1)
			r.send(1, 0, 2).deliver(79)
		},
		"late_resume: but there is one after": func(r run) {
			r.s.Links[1].Later = true
			r.fault(50, scenario.Befriend, 1)
			r.send(1, 0, 2).deliver(81)
		},
		"false_status: a stranger's lost disk had no copy":  strangerLost,
		"false_status: nor had that of a later friend":      func(r run) { strangerLost(r); r.fault(190, scenario.Befriend, 2) },
		"false_status: a removed card erases nothing":       func(r run) { lost(r, 100.5, scenario.FromA) },
		"false_status: there was time to make that good":    func(r run) { lost(r, 10, scenario.FromA) },
		"false_status: a friend that is removed keeps them": func(r run) { lost(r, 100.5, scenario.FromB) },
	})
}

func TestKindsOfClient(t *testing.T) {
	with := func(r run, kind scenario.Clients) letter { r.h.Clients = kind; return r.send(1, 0, 2) }
	second := func(r *history.Read) { r.Reader = 1 }
	erasedAlone := func(r run) letter {
		r.outage(scenario.Cut, 0, 0, 40)
		r.loseDisk(scenario.Wipe, 0, 20)
		l := with(r, scenario.NoCursor)
		r.h.Offers[0].Copies = 1
		return l
	}
	runCases(t, map[string]func(run){
		"ok: no cursor, and not acknowledged":     func(r run) { with(r, scenario.NoCursor).deliver(2).read(5).ack(5) },
		"duplicated: no cursor, and acknowledged": func(r run) { with(r, scenario.NoCursor).deliver(2).ack(2).read(5) },
		"duplicated: acknowledged before a wipe":  func(r run) { r.loseDisk(scenario.Wipe, 2, 3); with(r, scenario.NoCursor).deliver(2).ack(2).read(9) },
		"ok: acknowledged alone before a wipe": func(r run) {
			r.outage(scenario.Cut, 1, 3, 40)
			r.loseDisk(scenario.Wipe, 2, 20)
			with(r, scenario.NoCursor).deliver(2).ack(15).read(45)
		},
		"false_status: an id is forgotten": func(r run) {
			r.loseDisk(scenario.Wipe, 0, 3)
			with(r, scenario.NoCursor).deliver(2).state(9, history.Forgotten)
		},
		"ok: an erased letter stays unknown when it turns up": func(r run) {
			erasedAlone(r).state(50, history.Forgotten).state(60, history.Unknown)
		},
		"false_status: but not if nobody had asked for it": func(r run) { erasedAlone(r).state(60, history.Unknown) },
		"false_status: delivered, then pending": func(r run) {
			r.loseDisk(scenario.Wipe, 0, 3)
			with(r, scenario.NoCursor).deliver(2).state(9, history.Pending)
		},
		"ok: each of two readers gets it":   func(r run) { with(r, scenario.TwoReaders).deliver(2).read(4, second) },
		"lost: the second reader misses it": func(r run) { with(r, scenario.TwoReaders).deliver(2) },
		"duplicated: to the second reader":  func(r run) { with(r, scenario.TwoReaders).deliver(2).read(4, second).read(6, second) },
		"reordered: for the second reader": func(r run) {
			a, b := with(r, scenario.TwoReaders).deliver(2), r.send(1, 0, 2).deliver(2)
			b.read(4, second)
			a.read(4, second)
		},
		"ok: it is there at the first look":   func(r run) { with(r, scenario.NoClient).deadline(10).deliver(36) },
		"late_resume: it waited for a client": func(r run) { with(r, scenario.NoClient).deliver(39) },
	})
}

func TestCancelsAndRepeats(t *testing.T) {
	parted := func(r run) letter { r.fault(0, scenario.Cut, 1); return r.send(1, 0, 2) }
	cancel := func(r run, answer history.Answer) letter { return parted(r).call(10, history.Cancel, answer, 0) }
	runCases(t, map[string]func(run){
		"ok: a cancel moves the deadline":     func(r run) { cancel(r, history.Accepted).state(10, history.Unconfirmed) },
		"false_status: it has no effect":      func(r run) { cancel(r, history.Accepted).state(101, history.Unconfirmed) },
		"false_status: it was refused":        func(r run) { cancel(r, history.CatchingUp).state(10, history.Unconfirmed) },
		"ok: it got no answer, and worked":    func(r run) { cancel(r, history.NoAnswer).state(12, history.Unconfirmed) },
		"ok: it got no answer, and did not":   func(r run) { cancel(r, history.NoAnswer).state(101, history.Unconfirmed) },
		"ok: a repeat gets the same id":       func(r run) { r.send(1, 0, 2).deliver(2).call(5, history.Repeat, history.Accepted, 1) },
		"false_status: a repeat gets another": func(r run) { r.send(1, 0, 2).deliver(2).call(5, history.Repeat, history.Accepted, 7) },
		"duplicated: a repeat arrives as well": func(r run) {
			r.loseDisk(scenario.Wipe, 0, 3)
			r.send(1, 0, 2).deliver(2).call(9, history.Repeat, history.Accepted, 1).read(10)
		},
	})
}

// Node 2 is put back to before a message that its client has read. The name of each case starts with what that counts as.
func TestWhatIsCountedApart(t *testing.T) {
	back := func(r run, how scenario.Action, kind scenario.Clients) {
		r.h.Clients = kind
		r.fault(0, scenario.Snapshot, 2)
		r.loseDisk(how, 2, 50)
		r.send(40, 0, 2).deliver(41).ack(41).read(55)
	}
	away := func(r run) { r.outage(scenario.Cut, 1, 50, 70) }
	for name, script := range withLeaf(map[string]func(run){
		"old_image: no cursor, and a friend away":  func(r run) { away(r); back(r, scenario.RollbackImage, scenario.NoCursor) },
		"old_image: a friend that it cannot dial":  func(r run) { r.s.Links[1].OnlyADials = true; back(r, scenario.RollbackImage, scenario.NoCursor) },
		"duplicated: a friend that cannot dial it": func(r run) { r.s.Links[2].OnlyADials = true; back(r, scenario.RollbackImage, scenario.NoCursor) },
		"duplicated: every friend is there":        func(r run) { back(r, scenario.RollbackImage, scenario.NoCursor) },
		"duplicated: a copied file":                func(r run) { away(r); back(r, scenario.Rollback, scenario.NoCursor) },
		"duplicated: a cursor":                     func(r run) { away(r); back(r, scenario.RollbackImage, scenario.WithCursor) },
		"outside: an image, and a friend's wipe": func(r run) {
			away(r)
			r.loseDisk(scenario.Wipe, 1, 52)
			back(r, scenario.RollbackImage, scenario.WithCursor)
		},
		"duplicated: one of two friends with a sign is there": func(r run) {
			away(r)
			r.send(30, 2, 3).deliver(31)
			r.h.Offers[0].Copies = 3
			back(r, scenario.RollbackImage, scenario.NoCursor)
		},
		"duplicated: the wipe comes after the double": func(r run) {
			away(r)
			r.loseDisk(scenario.Wipe, 1, 60)
			back(r, scenario.RollbackImage, scenario.WithCursor)
		},
		"duplicated: the wipe comes after it has caught up": func(r run) {
			away(r)
			r.loseDisk(scenario.Wipe, 1, 120)
			back(r, scenario.RollbackImage, scenario.WithCursor)
		},
	}) {
		t.Run(name, func(t *testing.T) {
			r := line(3)
			script(r)
			want, _, _ := strings.Cut(name, ":")
			j := r.judge(t)
			got := map[string]int{"old_image": j.OldImage, "outside": j.OutsideAssumptions, "duplicated": j.Violations.Duplicated}
			if got[want] != 1 || j.OldImage+j.OutsideAssumptions+j.Violations.Total() != 1 {
				t.Error(j.Verdict())
			}
		})
	}
}

// Node 2 is on an image from 51 s, and can have no sign from node 1 until 70 s.
func TestWhatAnImageDoesNotExcuse(t *testing.T) {
	image := func(r run) {
		r.fault(0, scenario.Snapshot, 2)
		r.loseDisk(scenario.RollbackImage, 2, 50)
		r.outage(scenario.Cut, 1, 50, 70)
	}
	byMesh := func(r run) { image(r); r.link(1, 3, 250) }
	repeated := func(r run, at float64) {
		image(r)
		first := r.send(40, 2, 0).call(at, history.Repeat, history.Accepted, 1)
		r.send(60, 2, 0).deliver(71)
		first.deliver(72)
		r.outage(scenario.Cut, 0, 35, 70)
	}
	runCases(t, withLeaf(map[string]func(run){
		"ok: a letter that it lacks waits for the sign": func(r run) { byMesh(r); r.send(45, 2, 0).deliver(99) },
		"late_resume: a later letter does not":          func(r run) { byMesh(r); r.send(55, 2, 0).deliver(99) },
		"late_resume: nor does mail to the node":        func(r run) { byMesh(r); r.send(45, 0, 2).deliver(99) },
		"ok: a repeat takes a new place":                func(r run) { repeated(r, 61) },
		"reordered: and keeps it":                       func(r run) { repeated(r, 59) },
		"ok: unknown for a letter from before it":       func(r run) { image(r); r.send(45, 0, 2).state(75, history.Unknown) },
		"false_status: unknown for a later one":         func(r run) { image(r); r.send(55, 0, 2).state(75, history.Unknown) },
		"false_status: an outcome twice, with a cursor": func(r run) { image(r); r.send(40, 2, 0).deliver(41).state(60, history.Delivered) },
		"late_resume: a letter on an image of an earlier term is void": func(r run) {
			image(r)
			r.loseDisk(scenario.Wipe, 2, 10)
			r.send(60, 2, 0).deadline(500)
		},
		"late_resume: a wait, with a second lost disk": func(r run) {
			image(r)
			r.loseDisk(scenario.Wipe, 1, 52)
			r.send(60, 0, 2).deliver(120)
		},
		"false_status: an outcome that is late": func(r run) {
			image(r)
			r.fault(0, scenario.Cut, 0)
			r.send(60, 2, 0).deadline(50).state(120, history.Unconfirmed)
		},
	}))
}

// Node 2 is wiped at 11 s, while its friend goes back on an image.
func TestALetterThatOneBranchTookAndTheOtherRefused(t *testing.T) {
	// Only the first reader gets the letter. The sign is in reach at 70 s, so the node has caught up by 100 s.
	type story struct {
		disk                      scenario.Action
		snapshot, deadline, later float64
		laterTo                   int
		outcome                   history.State
	}
	with := func(change func(*story)) func(run) {
		return func(r run) {
			s := story{scenario.RollbackImage, 40, 10, 60, 2, history.Unknown}
			change(&s)
			r.h.Clients = scenario.TwoReaders
			r.fault(s.snapshot, scenario.Snapshot, 2)
			r.loseDisk(s.disk, 2, 50)
			r.outage(scenario.Cut, 1, 50, 70)
			r.send(49, 0, 2).deadline(s.deadline).read(49.5).state(49+s.deadline, history.Unconfirmed).state(max(75, 50+s.deadline), s.outcome)
			at := max(s.later, 70) + 1
			r.send(s.later, 0, s.laterTo).deliver(at).read(at+1, func(read *history.Read) { read.Reader = 1 })
		}
	}
	runCases(t, withLeaf(map[string]func(run){
		"lost: it ends as unknown":                          with(func(*story) {}),
		"lost: it is delivered":                             with(func(s *story) { s.outcome = history.Delivered }),
		"lost: the image has it":                            with(func(s *story) { s.snapshot = 49.8 }),
		"lost: no later letter goes to that name":           with(func(s *story) { s.laterTo = 1 }),
		"lost: the later letter follows the catch-up":       with(func(s *story) { s.later = 110 }),
		"lost: its deadline follows the catch-up":           with(func(s *story) { s.deadline = 60 }),
		"lost false_status: a plain rollback, and no image": with(func(s *story) { s.disk = scenario.Rollback }),
	}))
}

func TestTheLetterThatShowsAMisledNodeItsLoss(t *testing.T) {
	misled := func(r run) {
		r.fault(0, scenario.Snapshot, 1)
		r.loseDisk(scenario.RollbackImage, 1, 10)
		r.loseDisk(scenario.Wipe, 2, 10)
	}
	runCases(t, map[string]func(run){
		"ok: it is unknown":                     func(r run) { misled(r); r.send(5, 0, 2).deliver(6); r.send(100, 0, 2).state(101, history.Unknown) },
		"false_status: its sender knew nothing": func(r run) { misled(r); r.send(100, 0, 2).state(101, history.Unknown) },
		"false_status: the next is too": func(r run) {
			misled(r)
			r.send(5, 0, 2).deliver(6)
			r.send(100, 0, 2).state(101, history.Unknown)
			r.send(110, 0, 2).state(111, history.Unknown)
		},
	})
}

func TestALostAnswerExcusesNothingAfterTheRepeat(t *testing.T) {
	unsure := func(r run) letter {
		l := r.offer(1, 0, 2, history.NoAnswer)
		r.h.Offers = append(r.h.Offers, history.Offer{Row: l.row, At: sec(5), Answered: sec(5), ID: l.id(), Copies: 2})
		return l
	}
	runCases(t, map[string]func(run){
		"ok: overtaken before it":        func(r run) { l := unsure(r); r.send(4, 0, 2).deliver(6); l.deliver(7) },
		"reordered: overtaken after it":  func(r run) { l := unsure(r); r.send(5.5, 0, 2).deliver(6); l.deliver(7) },
		"ok: a full disk before it":      func(r run) { r.outage(scenario.FillDisk, 0, 2, 4); unsure(r).deliver(33) },
		"late_resume: a full disk after": func(r run) { r.outage(scenario.FillDisk, 0, 6, 50); unsure(r).deliver(51) },
	})
}

func TestSlowCopiesAreNamedAndStillFail(t *testing.T) {
	for _, c := range []struct {
		bytes int
		at    float64
		want  report.Harm
	}{{60_000, 38, report.Slow}, {60_000, 45, report.Late}, {100, 31.1, report.Late}} {
		r := line(4)
		r.send(1, 0, 2).sized(c.bytes).deliver(c.at)
		if j := r.expect(t, "late_resume"); j.Harms[c.want] != 1 {
			t.Errorf("%+v gave %v", c, j.Harms)
		}
	}
}

func TestNeverIsToldFromLate(t *testing.T) {
	for end, want := range map[float64]report.Harm{300: report.Late, 302: report.Stuck} {
		r := line(3)
		r.h.End = sec(end)
		r.send(1, 0, 2).deadline(1000)
		if j := r.expect(t, "late_resume"); j.Harms[want] != 1 || j.Examples[0].Harm != want {
			t.Errorf("a run of %.0f s gave %v", end, j.Harms)
		}
	}
}

func TestASecondLossOfAllCopiesAndAWrongClockExcuseOnlyAFailureToAnOldCorrespondent(t *testing.T) {
	twice := func(r run) letter {
		r.loseDisk(scenario.Wipe, 0, 5)
		r.loseDisk(scenario.Wipe, 0, 50)
		r.loseDisk(scenario.Wipe, 1, 50)
		return r.send(100, 0, 2)
	}
	slow := func(r run) { r.step(20, 1, -time.Hour) }
	wrote := func(r run) { r.send(40, 0, 2).deliver(41) }
	runCases(t, map[string]func(run){
		"ok: unknown":                          func(r run) { slow(r); wrote(r); twice(r).state(101, history.Unknown) },
		"false_status: the clocks were right":  func(r run) { wrote(r); twice(r).state(101, history.Unknown) },
		"false_status: it had never written":   func(r run) { slow(r); twice(r).state(101, history.Unknown) },
		"duplicated: it arrives twice":         func(r run) { slow(r); wrote(r); twice(r).deliver(101).read(102) },
		"false_status: it expires and arrives": func(r run) { slow(r); wrote(r); twice(r).read(101).state(102, history.Expired) },
	})
}
