package judge

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/audit/record"
)

// A script writes a record by hand, on the line a-b-c-d. Times are in seconds, and it ends at 200.
type script struct{ *record.Network }

func sec(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func newScript() script {
	links := []record.Link{{A: "a", B: "b", KbitS: 80}, {A: "b", B: "c", KbitS: 80}, {A: "c", B: "d", KbitS: 80}}
	return script{&record.Network{Links: links, End: sec(200), Drops: map[string]int{}}}
}

func (s script) fault(at float64, action, a, b string) {
	s.Faults = append(s.Faults, record.Fault{Action: action, A: a, B: b, Begun: sec(at), Done: sec(at)})
}

func (s script) cut(a, b string, from, to float64) {
	s.fault(from, "cut", a, b)
	s.fault(to, "restore", a, b)
}

// restart kills a node for a second, and does the other actions meanwhile.
func (s script) restart(node string, at float64, actions ...string) {
	for _, action := range append([]string{"kill"}, actions...) {
		s.fault(at, action, node, "")
	}
	s.fault(at+1, "start", node, "")
}

func (s script) list(node string, at float64, ids ...string) {
	s.Listings = append(s.Listings, record.Listing{Begun: sec(at), At: sec(at), Node: node, IDs: ids})
}

type letter struct {
	script
	i int
}

// offer adds a letter from a to c.
func (s script) offer(at, deadline float64, status int) letter {
	s.Letters = append(s.Letters, record.Letter{At: sec(at), From: "a", To: "c", Size: 100, Deadline: sec(deadline)})
	l := letter{s, len(s.Letters) - 1}
	return l.call(at, status, l.id())
}

func (s script) send(at, deadline float64) letter { return s.offer(at, deadline, 202) }

func (l letter) id() string { return fmt.Sprint("id", l.i) }

func (l letter) call(at float64, status int, id string) letter {
	c := record.Call{Begun: sec(at), Done: sec(at + 0.01), Status: status, ID: id, Copies: 2, RetryAfter: "1"}
	l.Letters[l.i].Calls = append(l.Letters[l.i].Calls, c)
	return l
}

func (l letter) first() *record.Call { return &l.Letters[l.i].Calls[0] }

func (l letter) read(at float64) letter {
	l.Reads = append(l.Reads, record.Read{At: sec(at), Node: "c", From: "a", ID: l.id(), Digest: record.Digest(l.Body(l.i)), Hops: 2})
	return l
}

func (l letter) state(at float64, state string) letter {
	l.States = append(l.States, record.State{At: sec(at), Node: "a", ID: l.id(), To: "c", State: state})
	return l
}

func (l letter) deliver(at float64) letter { return l.read(at).state(at, "delivered") }

func (l letter) query(at float64, status int, state string) {
	said := record.State{At: sec(at), Node: "a", ID: l.id(), State: state}
	l.Queries = append(l.Queries, record.Query{Said: said, Begun: sec(at), Status: status})
}

// flood has c flooded until 20 s, with 5 s of its links' time accepted.
func (s script) flood() (accepted letter) {
	s.Flood = record.Flood{From: []string{"a"}, To: "c", Until: sec(20)}
	s.offer(10, 600, 429)
	s.Letters[0].Flood = true
	accepted = s.send(10, 600)
	s.Letters[1].Size = 100_000
	return accepted
}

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
		twin.read(8).Reads[1].ID = "other"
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
		"history is lost": func(s script) {
			for _, node := range []string{"b", "c", "d"} {
				s.restart(node, 5, "wipe")
			}
			s.send(1, 50).state(51, "unknown")
		},
	} {
		s := newScript()
		write(s)
		if r := Judge(s.Network); len(r.Findings) > 0 {
			t.Errorf("%s:\n%s", name, r.Verdict(9))
		}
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
