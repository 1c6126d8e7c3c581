package judge

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

var plants = []struct {
	Check
	plant func(s script)
}{
	{refusedStaysOut, func(s script) { s.cut("b", "c", 0, 2); s.offer(1, 9, 429).read(3) }},
	{copiesAreTrue, func(s script) { s.send(1, 9).deliver(2).first().Copies = 1 }},
	{copiesAreTrue, func(s script) { s.send(1, 9).deliver(2).first().Copies = 3 }},
	{readOnce, func(s script) { s.restart("c", 5, "wipe"); s.send(1, 9).deliver(2).read(9) }},
	{readOnce, func(s script) {
		s.restart("a", 1)
		s.offer(1, 9, record.Broken).call(3, 202, "id0").deliver(4).read(5)
	}},
	{readIntact, func(s script) { s.send(1, 9).deliver(2).read(3).Reads[1].Digest = "other" }},
	{deliveredIsRead, func(s script) { s.send(1, 9).state(2, "delivered") }},
	{deliveredIsRead, func(s script) {
		s.restart("c", 5, "wipe")
		s.restart("d", 5, "wipe")
		s.send(1, 9).state(2, "delivered")
	}},
	{outcomeInTime, func(s script) { s.send(1, 9).state(12.1, "expired") }},
	{outcomeComes, func(s script) { s.restart("a", 5, "wipe"); s.send(1, 9) }},
	{outcomeInTime, func(s script) { s.restart("a", 9); s.list("a", 15); s.send(1, 9).state(17.1, "expired") }},
	{outcomeInTime, func(s script) { s.cut("a", "b", 4, 50); s.restart("a", 5, "wipe"); s.send(1, 9).state(80.1, "expired") }},
	{noEarlyFailure, func(s script) { s.send(1, 9).state(9.9, "expired") }},
	{expiredIsTrue, func(s script) { s.send(1, 9).state(10, "expired").read(11) }},
	{statesGoForward, func(s script) { s.send(1, 9).deliver(2).state(10, "unconfirmed") }},
	{statesGoForward, func(s script) { s.restart("a", 5); s.send(1, 9).deliver(2).state(10, "delivered") }},
	{statesGoForward, func(s script) { s.send(1, 9).state(1.5, "failed/").deliver(2) }},
	{settlesInTime, func(s script) { s.cut("b", "c", 0, 50); s.send(1, 9).state(10, "unconfirmed").state(80.1, "expired") }},
	{unknownIsTrue, func(s script) { s.restart("c", 2); s.cut("c", "d", 0, 99); s.send(1, 9).state(10, "unknown") }},
	{unknownIsTrue, func(s script) {
		s.restart("a", 2, "wipe")
		s.restart("c", 2, "wipe")
		s.send(1, 9).state(10, "unknown")
	}},
	{unknownIsTrue, func(s script) { s.restart("b", 2); s.restart("c", 2, "wipe"); s.send(1, 9).state(10, "unknown") }},
	{unknownIsTrue, func(s script) { s.restart("a", 2, "wipe"); s.restart("b", 2); s.send(1, 9).state(10, "unknown") }},
	{unknownIsTrue, func(s script) { // the friend's restart had been made good
		s.restart("b", 2)
		s.restart("a", 42, "wipe")
		s.restart("c", 42, "wipe")
		s.send(41, 9).state(50, "unknown")
	}},
	{unknownIsTrue, func(s script) { s.restart("c", 2, "wipe"); s.send(1, 9).state(10, "unknown") }},
	{rightPeer, func(s script) { s.send(1, 9).deliver(2).Reads[0].Node = "d" }},
	{rightPeer, func(s script) { s.send(1, 9).deliver(2).Reads[0].From = "b" }},
	{rightPeer, func(s script) { s.send(1, 9).deliver(2).Reads[0].ID = "other" }},
	{hopsFit, func(s script) { s.send(1, 9).deliver(2).Reads[0].Hops = 513 }},
	{hopsFit, func(s script) { s.send(1, 9).deliver(2).Reads[0].Hops = 1 }},
	{sealed, func(s script) { s.send(1, 9).deliver(2).Sightings = []record.Sighting{{Node: "b"}} }},
	{inOrder, func(s script) { first := s.send(1, 9); s.send(2, 9).deliver(3); first.deliver(4) }},
	{labelsFit, func(s script) { s.send(1, 99).deliver(20).Reads[0].Age = sec(1) }},
	{markIsTrue, func(s script) { s.send(1, 9).deliver(2).Reads[0].Recovered = true }},
	{markIsTrue, func(s script) { s.restart("c", 2, "wipe"); s.send(1, 9).deliver(4).Reads[0].Recovered = true }},
	{markIsTrue, func(s script) {
		s.restart("c", 2, "wipe")
		s.restart("d", 2, "wipe")
		s.send(5, 9).deliver(6).Reads[0].Recovered = true
	}},
	{arrivesInTime, func(s script) { s.cut("b", "c", 0, 50); s.send(1, 99).deliver(80.1) }},
	{arrives, func(s script) { s.send(1, 45).state(46, "expired") }},
	{offersAreTaken, func(s script) { s.cut("b", "c", 0, 50); s.offer(80, 9, 429) }},
	{offersAreTaken, func(s script) { s.flood().deliver(30); s.offer(56, 9, 429) }},
	{offersAreTaken, func(s script) { s.flood().deliver(30); s.offer(40, 9, 429); s.Letters[2].Urgent = true }},
	{floodIsRefused, func(s script) { s.flood().deliver(30); s.Letters[0].Calls = nil }},
	{floodIsRefused, func(s script) { s.flood().deliver(30); s.Letters[0].Calls[0].RetryAfter = "" }},
	{floodDrains, func(s script) { s.flood().deliver(55.1) }},
	{noDrops, func(s script) { s.Drops["b"] = 1 }},
	{unreadSurvives, func(s script) { s.send(1, 9).deliver(2); s.restart("c", 5, "wipe"); s.list("c", 7) }},
	{unreadSurvives, func(s script) {
		s.send(1, 9).deliver(2)
		s.cut("c", "d", 4, 50)
		s.restart("c", 5, "wipe")
		s.list("c", 81)
	}},
	{acksSurvive, func(s script) {
		s.send(1, 9).deliver(2).Acks = []record.Ack{{At: sec(3), Node: "c", Reads: 1, OK: true}}
		s.restart("c", 5, "wipe")
		s.list("c", 7, "id0")
	}},
	{oneIDForAKey, func(s script) { s.restart("a", 5, "wipe"); s.send(1, 9).deliver(2).call(9, 202, "other") }},
	{oneIDForAKey, func(s script) { s.cut("b", "c", 0, 199); s.send(1, 999); s.send(2, 999).first().ID = "id0" }},
	{sentAgrees, func(s script) { s.send(1, 9).deliver(2).query(3, 200, "pending") }},
	{sentAgrees, func(s script) { s.send(1, 9).deliver(2).query(1.5, 200, "expired") }},
	{idsSurvive, func(s script) { s.restart("a", 5, "wipe"); s.send(1, 9).deliver(2).query(7, 404, "") }},
	{servesInTime, func(s script) { s.restart("a", 5, "wipe"); s.send(1, 9).deliver(2).query(37, 503, "") }},
	{noStrayOutcome, func(s script) { s.send(1, 9).deliver(2).state(3, "expired").States[1].ID = "other" }},
	{answersProperly, func(s script) { s.offer(1, 9, record.Broken) }},
	{answersProperly, func(s script) { s.Oddities = []record.Oddity{{Node: "c", Status: 400}} }},
	{servesInTime, func(s script) {
		s.restart("c", 1)
		s.Oddities = []record.Oddity{{Begun: sec(33), Done: sec(33), Node: "c", Status: 503}}
	}},
	{servesInTime, func(s script) { // cut off, but it never restarted
		s.cut("a", "b", 1, 99)
		s.Oddities = []record.Oddity{{Begun: sec(9), Done: sec(9), Node: "a", Status: 503}}
	}},
	{servesInTime, func(s script) { // cut off after it had caught up
		s.restart("a", 1)
		s.cut("a", "b", 33, 99)
		s.Oddities = []record.Oddity{{Begun: sec(40), Done: sec(40), Node: "a", Status: 503}}
	}},
	{servesInTime, func(s script) { s.cut("a", "b", 5, 99); s.send(1, 9).deliver(2).query(7, 503, "") }},
	{outcomeInTime, func(s script) { // one of its two keepers is in reach
		s.Links = append(s.Links, record.Link{A: "a", B: "d", KbitS: 80})
		s.cut("a", "b", 4, 50)
		s.restart("a", 5, "wipe")
		s.send(1, 9).state(60, "expired").first().Copies = 3
	}},
	{inOrder, func(s script) { // its first offer was erased, and its second is passed
		s.restart("a", 2, "wipe")
		s.restart("b", 2, "wipe")
		twin := s.send(1, 9).call(5, 202, "id0")
		s.send(6, 9).deliver(7)
		twin.deliver(8)
	}},

	// Nodes that doubt their disk after a plain restart, with most friends dark.
	{unknownIsTrue, func(s script) { s.parted(41).send(9, 9).state(18, "unconfirmed").state(45, "unknown") }},
	{unknownIsTrue, func(s script) { s.parted(60).send(9, 9).read(9.5).state(18, "unconfirmed").state(40, "unknown") }},
	{arrivesInTime, func(s script) { s.parted(60).send(9, 999).deliver(41.1) }},
	{arrives, func(s script) { s.parted(60).send(9, 999); s.send(12, 99).deliver(40) }},
	{arrives, func(s script) { // the only friend lost its disk
		s.Links = s.Links[:2]
		s.restart("c", 10)
		s.restart("b", 10, "wipe")
		s.send(9, 999)
	}},
	{arrives, func(s script) { // a letter to the node itself
		s.parted(199).send(9, 999)
		s.Letters[0].From = "c"
	}},

	// Promise 3: only expired waits for the destination's friends.
	{settlesInTime, func(s script) { s.parted(60).send(9, 9).state(18, "unconfirmed").state(90.1, "expired") }},
	{settles, func(s script) { s.parted(60).send(9, 9).state(18, "unconfirmed") }},
	{settlesInTime, func(s script) { s.parted(60).send(9, 9).read(9.5).state(18, "unconfirmed").state(42, "delivered") }},
	{settles, func(s script) { s.send(1, 999).read(2) }},
	{settlesInTime, func(s script) { // the friend is in reach through the mesh
		s.Links = append(s.Links, record.Link{A: "b", B: "d", KbitS: 80})
		s.cut("c", "d", 0, 199)
		s.send(1, 9).state(10, "unconfirmed").state(40.1, "expired")
	}},

	// Promise 8: the wait for friends begins with a lost disk, and ends when they are back or given up.
	{arrivesInTime, func(s script) { s.wiped(60).send(12, 999).deliver(90.1) }},
	{arrivesInTime, func(s script) { s.wiped(199).fault(50, "give-up", "c", "d"); s.send(12, 999).deliver(80.1) }},
	{arrivesInTime, func(s script) { s.wiped(60).list("c", 61); s.cut("c", "d", 62, 199); s.send(12, 999).deliver(91.1) }},
	{servesInTime, func(s script) { s.wiped(60).busy("c", 90.1) }},
	{staysClosed, func(s script) { s.wiped(60).list("c", 59) }},
	{staysClosed, func(s script) { s.cut("a", "b", 0, 50); s.restart("a", 5, "rollback"); s.send(40, 999).deliver(51) }},
	{unknownIsTrue, func(s script) { s.wiped(60).send(9, 9).state(18, "unconfirmed").state(61, "unknown") }},
	{unknownIsTrue, func(s script) { // the friend had been refilled
		s.restart("d", 1, "wipe")
		s.restart("c", 40, "wipe")
		s.send(39, 9).state(48, "unknown")
	}},
	{settles, func(s script) { // a friend that has given it up is still a friend
		s.fault(1, "give-up", "d", "c")
		s.send(1, 9).state(10, "unconfirmed")
	}},
	{unknownIsTrue, func(s script) { s.gaveUp().send(60, 9).state(69, "unknown") }}, // offered after it had opened
	{unknownIsTrue, func(s script) { s.gaveUp().restart("a", 61); s.send(60, 9).state(69, "unknown") }},
	{unknownIsTrue, func(s script) { s.gaveUp().restart("c", 61); s.send(60, 9).state(69, "unknown") }},
	{unknownIsTrue, func(s script) { s.gaveUp().restart("a", 61); s.restart("b", 61); s.send(60, 9).state(69, "unknown") }},
	{readOnce, func(s script) { s.gaveUp().send(1, 999).deliver(2).read(60) }},
	{expiredIsTrue, func(s script) { s.gaveUp().send(9, 9).read(9.5).state(18, "unconfirmed").state(60, "expired") }},

	// An image is no excuse with a cursor, with friends in reach, or once they are back.
	{readOnce, func(s script) { s.imaged(60).send(6, 999).deliver(7).read(30) }},
	{acksSurvive, func(s script) { s.imaged(0).send(1, 9).deliver(2).ack(7, 1).list("c", 25, "id0") }},
	{acksSurvive, func(s script) { s.imaged(60).send(1, 9).deliver(2).ack(7, 1).list("c", 91, "id0") }},
	{deliveredIsRead, func(s script) { s.imaged(60).send(6, 9).state(7, "delivered") }},

	{idsSurvive, func(s script) { s.imagedAt("a", 60).send(6, 9).deliver(8).query(25, 404, "") }},

	{readOnce, func(s script) { s.restart("a", 40, "wipe"); s.imaged(60).send(6, 999).deliver(7).read(30) }}, // the second loss came later
	{statesGoForward, func(s script) { s.restart("a", 5, "wipe"); s.send(1, 9).deliver(2).state(9, "delivered") }},

	{inOrder, func(s script) { s.repeatedOnImage(60) }}, // it had caught up before either left

	// The kinds of client.
	{acksSurvive, func(s script) { s.Clients["c"] = record.Bare; s.send(1, 9).deliver(2).read(4).ack(3, 1) }},
	{deliveredIsRead, func(s script) { s.Clients["c"] = record.Two; s.send(1, 9).deliver(2) }},
	{readOnce, func(s script) { s.Clients["c"] = record.Two; s.send(1, 9).deliver(2).second(3).second(4) }},
	{inOrder, func(s script) {
		s.Clients["c"] = record.Two
		first := s.send(1, 9).deliver(2)
		s.send(3, 9).deliver(4).second(5)
		first.second(5)
	}},
	{arrivesInTime, func(s script) { s.Clients["c"] = record.Absent; s.send(1, 999).state(32, "delivered").read(150) }},
	{arrivesInTime, func(s script) {
		s.Clients["a"], s.Clients["c"] = record.Absent, record.Absent
		s.send(1, 999).deliver(153)
	}},
	{outcomeInTime, func(s script) { s.Clients["a"] = record.Absent; s.send(1, 9).state(153, "expired") }},

	// Cancels and the outbox.
	{outcomeInTime, func(s script) { s.send(1, 999).cancel(5).state(7.1, "expired") }},
	{noEarlyFailure, func(s script) { s.send(1, 999).cancel(5).state(4, "expired") }},
	{expiredIsTrue, func(s script) { s.send(1, 999).cancel(5).state(6, "expired").read(7) }},
	{outboxIsWhole, func(s script) { s.send(1, 99).deliver(9).outbox(5) }},
	{outboxIsWhole, func(s script) { s.send(1, 99).deliver(6).omit(5, "pending") }},
	{outboxIsWhole, func(s script) { s.send(1, 99).deliver(9).omit(5, "pending") }},
	{outcomeFollows, func(s script) { s.send(1, 99).deliver(9).omit(5, "delivered") }},
	{inOrder, func(s script) { first := s.send(1, 9).batched(0); s.send(1, 9).batched(1).deliver(3); first.deliver(4) }},
	{sentAgrees, func(s script) { s.send(1, 99).deliver(2).outbox(5, "pending") }},
	{sentAgrees, func(s script) { s.send(1, 99).deliver(2).outbox(5, "delivered") }},
	{labelsFit, func(s script) { s.send(1, 9).deliver(2).Reads[0].Urgent = true }},
	{labelsFit, func(s script) { s.send(1, 9).deliver(2).Reads[0].Age = sec(4) }},

	// Nodes that hide behind a wiped friend of both ends. The reader's cursor shows that it never had the letter.
	{arrives, func(s script) { s.stranded().send(1, 999) }},
	{arrivesInTime, func(s script) { s.stranded().send(1, 999).deliver(80.1) }},
	{unknownIsTrue, func(s script) { s.stranded().send(1, 20).state(21, "unconfirmed").state(55, "unknown") }},

	// Nodes that hide behind a flood.
	{arrives, func(s script) { s.flood(); s.Letters[1].Size = 4_000_000 }}, // it accepted more, and moves none of it

	// Nodes that hide behind an erased first offer.
	{noEarlyFailure, func(s script) { s.erasedAlone(20, "id0").state(101, "unconfirmed").deliver(102) }},
	{inOrder, func(s script) { again := s.erasedAlone(999, "id0"); s.send(101, 99).deliver(102); again.deliver(103) }},
	{arrivesInTime, func(s script) { // it could have caught up long before its keeper lost its disk
		s.restart("a", 5, "wipe")
		s.restart("b", 80, "wipe")
		s.cut("b", "c", 0, 90)
		s.send(1, 999).call(100, 202, "id0").deliver(125)
	}},
	{oneIDForAKey, func(s script) { // its keeper still had the first id
		s.restart("a", 5, "wipe")
		s.restart("b", 20, "wipe")
		s.send(1, 999).deliver(2).call(10, 202, "other")
	}},
	{outcomeComes, func(s script) { s.erasedAlone(20, "id0") }},
	{outcomeInTime, func(s script) { s.survivor(60).state(160, "unconfirmed") }}, // the repeat gives it no new deadline
	{outcomeComes, func(s script) { l := s.survivor(60); l.Letters[0].Calls = l.Letters[0].Calls[:1] }},
	{outcomeInTime, func(s script) { s.erasedAlone(20, "id0").state(122.1, "expired") }},
	{outcomeInTime, func(s script) { s.erasedAlone(9, "id0").deliver(101) }}, // it was due before the loss
	{noEarlyFailure, func(s script) { s.erasedAlone(20, "id0").state(101, "expired") }},
	{arrivesInTime, func(s script) { s.erasedAlone(999, "id0").deliver(130.1) }},
	{settlesInTime, func(s script) { s.erasedAlone(9, "id0").state(10, "unconfirmed").state(139.1, "expired") }},
	{arrivesInTime, func(s script) { // a friend was in reach, whatever the 202 said
		s.erasedAlone(999, "id0").deliver(101)
		s.Faults[1].Begun, s.Faults[1].Done = sec(5), sec(5)
	}},

	{probesInTime, func(s script) { s.Probes = []record.Probe{{Want: "9", Got: "8", Timed: true}} }},
	{answersProperly, func(s script) { s.imagedAt("a", 0).offer(20, 9, 500) }},
	{couriersDeliver, func(s script) { s.carried(true, "b") }},
	{couriersAreChosen, func(s script) { s.carried(false, "b") }},
	{probesHold, func(s script) { s.Probes = []record.Probe{{Want: "401", Got: "200"}} }},
}

func TestEachCheckCatchesItsPlantedFault(t *testing.T) {
	caught := map[Check]bool{}
	for i, p := range plants {
		s := newScript()
		p.plant(s)
		r := Judge(s.Network)
		if len(r.Findings) != 1 || r.Findings[0].Check != p.Check || !strings.Contains(r.Verdict(1), p.Rule) {
			_, line := runtime.FuncForPC(reflect.ValueOf(p.plant).Pointer()).FileLine(reflect.ValueOf(p.plant).Pointer())
			t.Errorf("plant %d on line %d, against %q:\n%s", i, line, p.Rule, r.Verdict(9))
		}
		caught[p.Check] = true
	}
	if len(caught) != len(Checks) || slices.ContainsFunc(Checks, func(c Check) bool { return !caught[c] }) {
		t.Errorf("%d of %d checks have a planted fault", len(caught), len(Checks))
	}
}

func TestWhatThePromisesAllowPasses(t *testing.T) {
	for name, write := range map[string]func(s script){
		"arriving at 30 s":    func(s script) { s.cut("b", "c", 0, 50); s.send(1, 99).deliver(80) },
		"settling at 30 s":    func(s script) { s.cut("b", "c", 0, 50); s.send(1, 9).state(12, "unconfirmed").state(80, "expired") },
		"a relay restarts":    func(s script) { s.restart("b", 25); s.send(1, 99).deliver(56); s.offer(55, 9, 429) },
		"catching up":         func(s script) { s.restart("a", 9); s.list("a", 15); s.send(1, 9).state(17, "expired") },
		"a copy out of reach": func(s script) { s.cut("a", "b", 4, 50); s.restart("a", 5, "wipe"); s.send(1, 9).state(80, "expired") },
		"alone since its start": func(s script) {
			s.cut("a", "b", 0, 50)
			s.restart("a", 1)
			s.Oddities = []record.Oddity{{Begun: sec(79), Done: sec(79), Node: "a", Status: 503}}
		},
		"a flood":          func(s script) { s.flood().deliver(55) },
		"offers at once":   func(s script) { first := s.send(1, 9); s.send(1.005, 9).deliver(3); first.deliver(4) },
		"a doubtful offer": func(s script) { s.restart("a", 1); s.offer(1, 9, record.Broken).deliver(4) },
		"acknowledged alone": func(s script) {
			s.send(1, 9).deliver(2).Acks = []record.Ack{{At: sec(9), Node: "c", Reads: 1, OK: true}}
			s.cut("b", "c", 3, 20)
			s.cut("c", "d", 3, 20)
			s.restart("c", 15, "wipe")
			s.list("c", 21, "id0")
		},
		"every copy is erased": func(s script) {
			s.restart("a", 5, "wipe")
			s.restart("b", 5, "wipe")
			s.send(1, 9)
		},
		"not erased after all":          func(s script) { s.survivor(109).state(110, "unconfirmed") },
		"erased, and offered again":     func(s script) { s.erasedAlone(999, "id0").deliver(130) },
		"erased, and unconfirmed again": func(s script) { s.erasedAlone(9, "id0").state(10, "unconfirmed").state(139, "expired") },
		"expired waits for a friend":    func(s script) { s.parted(60).send(9, 9).state(18, "unconfirmed").state(90, "expired") },
		"a wiped node waits for a friend, with mail of a sender that has lost a disk too": func(s script) {
			s.restart("a", 1, "wipe")
			s.wiped(60).busy("c", 90)
			s.send(12, 999).deliver(90)
			s.offer(89, 9, 429)
		},
		"the only friend dies during the offer": func(s script) {
			s.cut("a", "b", 1.005, 20)
			s.restart("a", 15, "wipe")
			l := s.send(1, 999)
			l.first().Copies = 1
			l.call(100, 202, "id0").deliver(101)
		},
		"the only copy is given up": func(s script) {
			s.Links = append(s.Links, record.Link{A: "a", B: "e", KbitS: 80})
			s.cut("a", "b", 0, 9)
			s.cut("a", "e", 5, 199)
			s.restart("a", 5, "wipe")
			s.fault(20, "give-up", "a", "e")
			s.list("a", 21)
			s.send(4, 2).call(30, 202, "id0").deliver(31)
		},
		"the friend that lost its disk never had it": func(s script) {
			s.Links = append(s.Links, record.Link{A: "a", B: "e", KbitS: 80})
			s.cut("a", "e", 0, 60)
			s.cut("b", "c", 0, 199)
			s.restart("b", 50)
			s.restart("a", 50.5, "wipe")
			s.restart("e", 50.5, "wipe")
			l := s.send(50, 20).call(61, 202, "id0").state(70, "unconfirmed")
			l.first().Copies = 2
		},
		"both ends lose disks as their friend restarts": func(s script) {
			s.restart("a", 2, "wipe")
			s.restart("b", 2)
			s.restart("c", 2, "wipe")
			s.send(1, 9).state(10, "unknown")
		},
		"a friend is given up":                         func(s script) { s.gaveUp().send(12, 999).state(51, "unknown") },
		"expired waits for a friend that was given up": func(s script) { s.gaveUp().cut("b", "c", 55, 70); s.send(60, 9).state(69, "unconfirmed") },
		"not yet acknowledged":                         func(s script) { s.Clients["c"] = record.Bare; s.send(1, 9).deliver(2).read(3).ack(4, 2) },
		"two readers":                                  func(s script) { s.Clients["c"] = record.Two; s.send(1, 9).deliver(2).second(9) },
		"no client": func(s script) {
			s.Clients["a"], s.Clients["c"] = record.Absent, record.Absent
			s.send(1, 99).deliver(151)
		},
		"a cancel": func(s script) {
			s.send(1, 999).cancel(5).state(6, "unconfirmed").state(9, "expired").outbox(7, "unconfirmed")
		},
		"history is lost": func(s script) {
			for _, node := range []string{"b", "c", "d"} {
				s.restart(node, 5, "wipe")
			}
			s.send(1, 50).state(51, "unknown")
		},
	} {
		s := newScript()
		write(s)
		if r := Judge(s.Network); len(r.Findings)+len(r.Apart) > 0 {
			t.Errorf("%s:\n%s", name, r.Verdict(9))
		}
	}
}

func TestTheLimitAndWhatIsOutsideTheAssumptionsAreCountedApart(t *testing.T) {
	for name, c := range map[string]struct {
		Excuse
		write func(s script)
	}{
		"freed mail is shown":        {theLimit, func(s script) { s.imaged(60).send(1, 9).deliver(2).ack(7, 1).list("c", 25, "id0") }},
		"a write is in doubt":        {theLimit, func(s script) { s.imagedAt("a", 60).offer(61, 9, 500) }},
		"a repeat takes a new place": {theLimit, func(s script) { s.repeatedOnImage(11) }},
		"mail is missed":             {theLimit, func(s script) { s.imaged(60).send(6, 9).deliver(7).list("c", 25) }},
		"an outcome is missed": {theLimit, func(s script) {
			s.Clients["a"] = record.Bare
			s.imagedAt("a", 60).send(6, 9).deliver(8).query(25, 404, "")
		}},
		"the lost branch's letter fails": {branches, func(s script) {
			s.cut("b", "c", 0, 60)
			s.imagedAt("a", 60).send(6, 999).state(62, "expired")
			s.send(25, 999).deliver(61)
		}},
		"another disk goes too": {outside, func(s script) { s.restart("a", 20, "wipe"); s.imaged(60).send(6, 999).deliver(7).read(70) }},
	} {
		s := newScript()
		c.write(s)
		if r := Judge(s.Network); len(r.Findings) > 0 || len(r.Apart) == 0 || !strings.Contains(r.Verdict(1), string(c.Excuse)) {
			t.Errorf("%s:\n%s", name, r.Verdict(9))
		}
	}
}

func TestTheTallyKeepsTheKindsApart(t *testing.T) {
	s, tally := newScript(), Tally{}
	s.send(1, 999).deliver(40)
	s.send(2, 999).deliver(41)
	s.send(3, 999)
	s.send(4, 9).state(5, "delivered")
	tally.Add(Judge(s.Network))
	if got := tally.String(); got != "loss: 1; wrong answers: 0; never arrived: 1; only late: 2" {
		t.Error(got)
	}
}

func TestAFloodThatIsNotYetDueIsCounted(t *testing.T) {
	s := newScript()
	s.flood().deliver(80)
	s.send(11, 600)
	s.Letters[2].Size = 4_000_000
	if r := Judge(s.Network); len(r.Findings) > 0 || !strings.Contains(r.Verdict(1), "not yet due at the end: 1\n") {
		t.Error(r.Verdict(9))
	}
}

func TestASavedRecordGetsTheSameVerdict(t *testing.T) {
	s, path := newScript(), filepath.Join(t.TempDir(), "record")
	s.restart("c", 5, "wipe")
	s.send(1, 9).deliver(2).read(9)
	if err := s.Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := record.Load(path)
	if err != nil || Judge(loaded).Verdict(9) != Judge(s.Network).Verdict(9) {
		t.Error(err, loaded)
	}
}

// FuzzRecord wants any record to get a verdict or an error.
func FuzzRecord(f *testing.F) {
	for _, p := range plants {
		s := newScript()
		p.plant(s)
		text, _ := json.Marshal(s.Network)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if n, err := record.Decode(bytes.NewReader(text)); err == nil {
			Judge(n).Verdict(1)
		}
	})
}
