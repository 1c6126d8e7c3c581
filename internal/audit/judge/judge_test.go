package judge

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/audit/record"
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
		s.offer(1, 9, record.Broken).call(3, 202, "id0").deliver(4).read(5).Reads[1].ID = "other"
	}},
	{readIntact, func(s script) { s.send(1, 9).deliver(2).read(3).Reads[1].Digest = "other" }},
	{deliveredIsRead, func(s script) { s.send(1, 9).state(2, "delivered") }},
	{deliveredIsRead, func(s script) {
		s.restart("c", 5, "wipe")
		s.restart("d", 5, "wipe")
		s.send(1, 9).state(2, "delivered")
	}},
	{outcomeInTime, func(s script) { s.send(1, 9).state(12.1, "expired") }},
	{outcomeInTime, func(s script) { s.restart("a", 5, "wipe"); s.send(1, 9) }},
	{outcomeInTime, func(s script) { s.restart("a", 9); s.list("a", 15); s.send(1, 9).state(17.1, "expired") }},
	{outcomeInTime, func(s script) { s.cut("a", "b", 4, 50); s.restart("a", 5, "wipe"); s.send(1, 9).state(80.1, "expired") }},
	{noEarlyFailure, func(s script) { s.send(1, 9).state(9.9, "expired") }},
	{expiredIsTrue, func(s script) { s.send(1, 9).state(10, "expired").read(11) }},
	{statesGoForward, func(s script) { s.send(1, 9).deliver(2).state(10, "unconfirmed") }},
	{statesGoForward, func(s script) { s.restart("a", 5); s.send(1, 9).deliver(2).state(10, "delivered") }},
	{statesGoForward, func(s script) { s.send(1, 9).state(1.5, "failed/").deliver(2) }},
	{settlesInTime, func(s script) { s.cut("b", "c", 0, 50); s.send(1, 9).state(10, "unconfirmed").state(80.1, "expired") }},
	{unknownIsTrue, func(s script) { s.restart("c", 2); s.cut("c", "d", 0, 99); s.send(1, 9).state(10, "unknown") }},
	{unknownIsTrue, func(s script) { s.restart("c", 2, "wipe"); s.send(1, 9).state(10, "unknown") }},
	{rightPeer, func(s script) { s.send(1, 9).deliver(2).Reads[0].Node = "d" }},
	{rightPeer, func(s script) { s.send(1, 9).deliver(2).Reads[0].From = "b" }},
	{rightPeer, func(s script) { s.send(1, 9).deliver(2).Reads[0].ID = "other" }},
	{hopsFit, func(s script) { s.send(1, 9).deliver(2).Reads[0].Hops = 513 }},
	{hopsFit, func(s script) { s.send(1, 9).deliver(2).Reads[0].Hops = 1 }},
	{sealed, func(s script) { s.send(1, 9).deliver(2).Sightings = []record.Sighting{{Node: "b"}} }},
	{inOrder, func(s script) { first := s.send(1, 9); s.send(2, 9).deliver(3); first.deliver(4) }},
	{arrivesInTime, func(s script) { s.cut("b", "c", 0, 50); s.send(1, 99).deliver(80.1) }},
	{arrivesInTime, func(s script) { s.send(1, 45).state(46, "expired") }},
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
		s.list("c", 7)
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
	{sentAgrees, func(s script) { s.restart("a", 5, "wipe"); s.send(1, 9).deliver(2).query(7, 404, "") }},
	{sentAgrees, func(s script) { s.restart("a", 5, "wipe"); s.send(1, 9).deliver(2).query(37, 503, "") }},
	{noStrayOutcome, func(s script) { s.send(1, 9).deliver(2).state(3, "expired").States[1].ID = "other" }},
	{answersProperly, func(s script) { s.offer(1, 9, record.Broken) }},
	{answersProperly, func(s script) { s.Oddities = []record.Oddity{{Node: "c", Status: 400}} }},
	{answersProperly, func(s script) {
		s.restart("c", 1)
		s.Oddities = []record.Oddity{{Begun: sec(33), Done: sec(33), Node: "c", Status: 503}}
	}},
	{answersProperly, func(s script) { // cut off, but it never restarted
		s.cut("a", "b", 1, 99)
		s.Oddities = []record.Oddity{{Begun: sec(9), Done: sec(9), Node: "a", Status: 503}}
	}},
	{answersProperly, func(s script) { // cut off after it had caught up
		s.restart("a", 1)
		s.cut("a", "b", 33, 99)
		s.Oddities = []record.Oddity{{Begun: sec(40), Done: sec(40), Node: "a", Status: 503}}
	}},
	{sentAgrees, func(s script) { s.cut("a", "b", 5, 99); s.send(1, 9).deliver(2).query(7, 503, "") }},
	{outcomeInTime, func(s script) { // one of its two keepers is in reach
		s.Links = append(s.Links, record.Link{A: "a", B: "d", KbitS: 80})
		s.cut("a", "b", 4, 50)
		s.restart("a", 5, "wipe")
		s.send(1, 9).state(60, "expired").first().Copies = 3
	}},
	{inOrder, func(s script) { // its first id was erased, and its second is passed
		s.restart("a", 2, "wipe")
		s.restart("b", 2, "wipe")
		twin := s.send(1, 9).call(5, 202, "other")
		s.send(6, 9).deliver(7)
		twin.deliver(8)
		s.Reads[1].ID, s.States[1].ID = "other", "other"
	}},

	// Nodes that hide behind a doubt.
	{unknownIsTrue, func(s script) { s.parted(60).send(10.5, 9).state(20, "unconfirmed").state(45, "unknown") }}, // c was dead
	{arrivesInTime, func(s script) { s.parted(60).send(10.5, 999).deliver(61) }},
	{arrivesInTime, func(s script) { s.parted(60).send(12, 999).deliver(61) }},                        // new mail
	{arrivesInTime, func(s script) { s.cut("a", "b", 5, 12); s.parted(60).send(9, 999).deliver(61) }}, // it had no way
	{unknownIsTrue, func(s script) { // it had no way before its deadline
		s.cut("a", "b", 0, 9)
		s.parted(60).send(1, 3).state(4, "unconfirmed").state(38, "unknown")
	}},
	{unknownIsTrue, func(s script) { s.parted(40).send(9, 9).state(18, "unconfirmed").state(36, "unknown") }}, // back within 30 s
	{arrivesInTime, func(s script) { s.parted(40).send(9, 999); s.send(12, 99).deliver(20) }},
	{arrivesInTime, func(s script) { s.parted(60).send(9, 999).deliver(90.1) }},
	{arrivesInTime, func(s script) { s.parted(60).send(9, 999) }},                             // nothing passed it
	{arrivesInTime, func(s script) { s.parted(60).send(9, 999); s.send(61, 99).deliver(62) }}, // nothing had to
	{unknownIsTrue, func(s script) { s.parted(60).send(9, 52).state(61, "unknown") }},         // back by its deadline
	{unknownIsTrue, func(s script) { // the sender came back with the keepers
		s.cut("a", "b", 10, 60)
		s.parted(60).send(9, 9).state(18, "unconfirmed").state(61, "unknown")
	}},
	{unknownIsTrue, func(s script) { // the keepers had been back for 30 s
		s.cut("a", "b", 19, 95)
		s.parted(60).send(9, 9).state(18, "unconfirmed").state(96, "unknown")
	}},
	{settlesInTime, func(s script) { s.parted(60).send(9, 9).state(18, "unconfirmed").state(48.1, "unknown") }},
	{outcomeInTime, func(s script) { s.parted(60).send(9, 9).state(45, "unknown") }},
	{arrivesInTime, func(s script) { s.cut("c", "d", 10, 60); s.restart("c", 10); s.send(9, 999).deliver(61) }}, // one of two keepers is there
	{arrivesInTime, func(s script) { // a keeper is in reach through the mesh
		s.Links = append(s.Links, record.Link{A: "b", B: "d", KbitS: 80})
		s.parted(60).send(9, 999).deliver(61)
	}},
	{arrivesInTime, func(s script) { // the absent friends had gone before it was sent
		s.parted(60).send(9, 999).deliver(61)
		s.Faults[0].Begun, s.Faults[0].Done = sec(5), sec(5)
	}},
	{arrivesInTime, func(s script) { // the only friend lost its disk, and could have had a new copy
		s.Links = s.Links[:2]
		s.restart("b", 5, "wipe")
		s.restart("c", 10)
		s.send(1, 999)
	}},
	{arrivesInTime, func(s script) { // b had 30 s to take over
		s.Links = append(s.Links, record.Link{A: "c", B: "e", KbitS: 80})
		s.cut("c", "d", 2, 99)
		s.cut("c", "e", 2, 99)
		s.cut("a", "b", 2, 41)
		s.restart("c", 40)
		s.send(1, 999).deliver(99)
	}},
	{unknownIsTrue, func(s script) { s.parted(60).send(1, 3).state(4, "unknown") }}, // before the restart
	{arrivesInTime, func(s script) { // it was overdue before the restart
		s.Links = s.Links[:2]
		s.restart("c", 40)
		s.restart("b", 40, "wipe")
		s.send(1, 999)
	}},
	{arrivesInTime, func(s script) { // it was passed long after the doubt
		s.cut("a", "b", 13, 120)
		s.parted(60).send(9, 999)
		s.send(12, 999).deliver(121)
	}},
	{arrivesInTime, func(s script) { // a letter to the node itself
		s.parted(199).send(9, 999)
		s.Letters[0].From = "c"
	}},
	{unknownIsTrue, func(s script) { s.parted(60).send(9, 9).read(9.5).state(18, "unconfirmed").state(45, "unknown") }}, // its disk says that it took it
	{arrivesInTime, func(s script) { s.parted(60).send(1, 999); s.send(2, 99).deliver(3) }},                             // passed before the restart
	{arrivesInTime, func(s script) { // it was still on its way at the kill
		s.Links[0].DelayMs, s.Links[1].DelayMs = 60, 60
		s.parted(60).send(9.9, 999).deliver(61)
	}},

	// Nodes that hide behind a wiped friend of both ends. The reader's cursor shows that it never had the letter.
	{arrivesInTime, func(s script) { s.stranded().send(1, 999) }},
	{arrivesInTime, func(s script) { s.stranded().send(1, 999).deliver(80.1) }},
	{unknownIsTrue, func(s script) { s.stranded().send(1, 20).state(21, "unconfirmed").state(55, "unknown") }},

	// Nodes that hide behind a flood.
	{floodDrains, func(s script) { s.flood(); s.Letters[1].Size = 4_000_000 }}, // it accepted more, and moves none of it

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
	{outcomeInTime, func(s script) { s.erasedAlone(20, "id0") }},
	{outcomeInTime, func(s script) { s.erasedAlone(20, "other") }},
	{outcomeInTime, func(s script) { s.erasedAlone(20, "id0").state(122.1, "expired") }},
	{outcomeInTime, func(s script) { s.erasedAlone(9, "id0").deliver(101) }}, // it was due before the loss
	{noEarlyFailure, func(s script) { s.erasedAlone(20, "id0").state(101, "expired") }},
	{arrivesInTime, func(s script) { s.erasedAlone(999, "id0").deliver(130.1) }},
	{settlesInTime, func(s script) { s.erasedAlone(9, "id0").state(10, "unconfirmed").state(139.1, "expired") }},
	{arrivesInTime, func(s script) { // a friend was in reach, whatever the 202 said
		s.erasedAlone(999, "id0").deliver(101)
		s.Faults[1].Begun, s.Faults[1].Done = sec(5), sec(5)
	}},

	{probesHold, func(s script) { s.Probes = []record.Probe{{Want: "401", Got: "200"}} }},
}

func TestEachCheckCatchesItsPlantedFault(t *testing.T) {
	caught := map[Check]bool{}
	for i, p := range plants {
		s := newScript()
		p.plant(s)
		r := Judge(s.Network)
		if len(r.Findings) != 1 || r.Findings[0].Check != p.Check || !strings.Contains(r.Verdict(1), p.Rule) {
			t.Errorf("plant %d, against %q:\n%s", i, p.Rule, r.Verdict(9))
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
		"said again":       func(s script) { s.restart("a", 5, "wipe"); s.send(1, 9).deliver(2).state(9, "delivered") },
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
		"erased, and offered again":     func(s script) { s.erasedAlone(999, "id0").deliver(130) },
		"erased, and unconfirmed again": func(s script) { s.erasedAlone(9, "id0").state(10, "unconfirmed").state(139, "expired") },
		"history is lost": func(s script) {
			for _, node := range []string{"b", "c", "d"} {
				s.restart(node, 5, "wipe")
			}
			s.send(1, 50).state(51, "unknown")
		},
	} {
		s := newScript()
		write(s)
		if r := Judge(s.Network); len(r.Findings)+len(r.Doubted) > 0 {
			t.Errorf("%s:\n%s", name, r.Verdict(9))
		}
	}
}

func TestWhatADoubtForcesIsSetApartAndShown(t *testing.T) {
	for name, write := range map[string]func(s script){
		"unknown":            func(s script) { s.parted(41).send(9, 9).state(18, "unconfirmed").state(45, "unknown") },
		"late":               func(s script) { s.parted(60).send(9, 999).deliver(90) },
		"passed":             func(s script) { s.parted(60).send(9, 999); s.send(12, 99).deliver(40) },
		"late, then unknown": func(s script) { s.parted(60).send(9, 45).state(54, "unknown") },
		"passed before a cut": func(s script) {
			s.cut("a", "b", 39, 70)
			s.parted(60).send(9, 999)
			s.send(12, 999).deliver(38)
		},
		"the only keeper lost its copy": func(s script) {
			s.Links = s.Links[:2]
			s.restart("c", 10)
			s.restart("b", 10, "wipe")
			s.send(9, 999)
		},
	} {
		s := newScript()
		write(s)
		if r := Judge(s.Network); len(r.Findings) > 0 || len(r.Doubted) != 1 || !strings.Contains(r.Verdict(1), "keepers: 1\n      letter 0 ") {
			t.Errorf("%s:\n%s", name, r.Verdict(9))
		}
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

func TestABlindStartIsSetApartAndNotExcused(t *testing.T) {
	for _, blind := range []bool{false, true} {
		s := newScript()
		if blind {
			s.cut("a", "b", 4, 50)
		}
		s.restart("a", 5, "wipe")
		s.send(1, 9).deliver(2).call(30, 202, "other")
		if r := Judge(s.Network); len(r.Findings) != 1 || r.Findings[0].Blind != blind || strings.Contains(r.Verdict(1), "blind") != blind {
			t.Errorf("blind is %v:\n%s", blind, r.Verdict(9))
		}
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
