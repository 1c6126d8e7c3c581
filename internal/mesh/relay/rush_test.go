package relay_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// watchRadio shows each packet that leaves by it.
func (s *shore) watchRadio(see func(inward bool, p *relay.Packet)) {
	for _, end := range []identity.Name{"h0", "m20"} {
		tamper(s.Network, end, func(r *relay.Relay, _ time.Duration) {
			r.Watch = func(step relay.Step, l *link.Link, p *relay.Packet) {
				if step == relay.Left && l.KbitPerS() == radioKbitPerS {
					see(end == "m20", p)
				}
			}
		})
	}
}

// split parts the mainland's last rows from the rest, or heals that.
func (s *shore) split(change func(a, b identity.Name)) {
	for i := range mainlandSide {
		change(nameOf("m", 8*mainlandSide+i), nameOf("m", 9*mainlandSide+i))
	}
}

// arrivals runs until those names have mail, and returns when each did.
func (s *shore) arrivals(names []identity.Name) (took []time.Duration) {
	began := s.Now()
	s.RunUntil(2*promised, func() bool {
		names = slices.DeleteFunc(names, func(name identity.Name) bool {
			if len(s.Inbox(name)) > 0 {
				took = append(took, s.Now()-began)
			}
			return len(s.Inbox(name)) > 0
		})
		return len(names) == 0
	})
	if len(names) > 0 {
		s.t.Fatalf("%v have no mail", names)
	}
	return took
}

func TestAHealFindsTheRecordsOfAHamletsWaitingMailAcrossItsRadioAlready(t *testing.T) {
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		s := newShore(t, options, nil)
		s.loseFibre()
		s.Run(time.Minute)
		s.split(s.Cut)
		s.Run(20 * time.Second)
		var names []identity.Name
		for i := range 10 {
			names = append(names, nameOf("m", 150+7*i))
			s.write(nameOf("h", 1+i), names[i])
		}
		s.Run(65 * time.Second) // just after a poll
		records := 0
		s.watchRadio(func(inward bool, p *relay.Packet) {
			if inward && !p.Upkeep && len(p.Payload) > identity.MaxCertificate/2 {
				records++
			}
		})
		s.split(s.Restore)
		took := s.arrivals(names)
		if records > 2 || took[len(took)-1] > 8*time.Second {
			t.Errorf("%d records crossed after the heal, and the letters took %v", records, took)
		}
	})
}

// queueAtGate has the outer gate send packets of one kind and size, and returns the last.
func (s *shore) queueAtGate(count int, like relay.Packet, size int) (last *relay.Packet) {
	tamper(s.Network, "m20", func(r *relay.Relay, now time.Duration) {
		for i := range count {
			last = new(like)
			last.To.ID, last.Payload = identity.Name("h0").ID(), append(bytes.Repeat([]byte{0x7f}, size-1), byte(i))
			r.SendBy(now, r.Links.Find(last.To.ID).Slot, last)
		}
	})
	return last
}

func TestAtAGateALettersLaterStepsGoAheadOfNewLettersAndReceipts(t *testing.T) {
	s := newShore(t, sim.Options{Seed: 1, Workers: 1}, nil)
	s.loseFibre()
	s.Run(time.Minute)
	left := map[*relay.Packet]time.Duration{}
	s.watchRadio(func(_ bool, p *relay.Packet) { left[p] = s.Now() })
	receipt := s.queueAtGate(20, relay.Packet{Kind: relay.Signal, Leisurely: true}, 60)
	question := s.queueAtGate(10, relay.Packet{Kind: relay.Signal}, 180)
	body := s.queueAtGate(10, relay.Packet{Old: true}, 260)
	answer := s.queueAtGate(10, relay.Packet{Kind: relay.Signal}, 40)
	s.RunUntil(promised, func() bool { return left[receipt] > 0 && left[question] > 0 && left[body] > 0 && left[answer] > 0 })
	if order := []time.Duration{1, left[answer], left[body], left[question], left[receipt]}; !slices.IsSorted(order) {
		t.Errorf("the last answer, body, question and receipt left at %v", order[1:])
	}
}

// The one that has lost its disk asks every few seconds, and the others once a minute.
func TestNobodyCallsDrownedFriendsAcrossTheRadio(t *testing.T) {
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		s := newShore(t, options, nil)
		for _, name := range []identity.Name{"h7", "h14", "h11"} {
			s.Kill(name)
		}
		s.loseFibre()
		s.Wipe("h11")
		s.Run(time.Minute)
		s.Start("h11")
		s.Run(30 * time.Second)
		asks := 0
		s.watchRadio(func(_ bool, p *relay.Packet) {
			if p.Kind == relay.Keeping && (p.To.ID == identity.Name("h7").ID() || p.To.ID == identity.Name("h14").ID()) {
				asks++
			}
		})
		if s.Run(5 * time.Minute); asks > 0 {
			t.Errorf("%d questions crossed", asks)
		}
	})
}

func TestARadioThatHasJustFailedIsNotTakenForOverloaded(t *testing.T) {
	s := newShore(t, sim.Options{Seed: 1, Workers: 1}, nil)
	s.loseFibre()
	s.Run(time.Minute)
	s.Cut("h0", "m20")
	s.queueAtGate(1, relay.Packet{}, 260)
	s.Run(2 * time.Second)
	s.queueAtGate(12, relay.Packet{}, 260)
	var most uint8
	for range 40 {
		s.Run(250 * time.Millisecond)
		tamper(s.Network, "m20", func(r *relay.Relay, _ time.Duration) { most = max(most, r.Fields.Tightest().Load) })
	}
	if most > 0 {
		t.Errorf("the gate showed a load of %d", most)
	}
}

// The first word of a name that is back may have an address that leads nowhere.
func TestAHamletSoonAsksAgainForAnAddressThatHasFailed(t *testing.T) {
	s := newShore(t, sim.Options{Seed: 1, Workers: 1}, nil)
	s.loseFibre()
	s.Run(time.Minute)
	expectLetter(t, s.Network, "h9", "m111", promised)
	s.Kill("m111")
	s.Run(2 * time.Second)
	lookUps := 0
	s.watchRadio(func(inward bool, p *relay.Packet) {
		if !inward && p.Kind == relay.Directory && !p.Upkeep {
			lookUps++
		}
	})
	s.write("h9", "m111")
	if s.Run(10 * time.Second); lookUps == 0 {
		t.Error("its landmark goes by the old answer")
	}
}

func TestAGateLetsARepeatCrossWhoseFirstTryWasGivenUp(t *testing.T) {
	s := newShore(t, sim.Options{Seed: 1, Workers: 1}, nil)
	s.loseFibre()
	s.Run(time.Minute)
	expectLetter(t, s.Network, "h9", "m111", promised)
	s.Kill("m111")
	var tries []time.Duration
	s.watchRadio(func(inward bool, p *relay.Packet) {
		if !inward && p.Kind == relay.Body {
			tries = append(tries, s.Now())
		}
	})
	s.Run(2 * time.Second)
	s.write("h9", "m111")
	s.RunUntil(10*time.Second, func() bool { return len(tries) > 1 })
	if len(tries) < 2 || tries[1]-tries[0] > 3*time.Second {
		t.Errorf("tries crossed at %v", tries)
	}
}

// A letter from another stub has no certificate, and has waited for the gate once.
func TestTheRecordThatAHeldDatagramNeedsGoesAheadAtAGate(t *testing.T) {
	s := newShore(t, sim.Options{Seed: 1, Workers: 1}, nil, slowRadio("lone", "m50"))
	s.loseFibre()
	s.Run(time.Minute)
	s.write("lone", "h9")
	var crossed bool
	s.watchRadio(func(inward bool, p *relay.Packet) {
		crossed = crossed || inward && p.From == identity.Name("lone").ID()
	})
	s.RunUntil(promised, func() bool { return crossed })
	s.queueAtGate(60, relay.Packet{Kind: relay.Directory}, 180)
	if took := s.arrivals([]identity.Name{"h9"}); took[0] > 12*time.Second {
		t.Errorf("the letter took %v more", took[0])
	}
}

// In a flood of texts, most letters wait at the gate as questions.
func TestQuestionsThatWaitAtAGateCountAsItsWork(t *testing.T) {
	s := newShore(t, sim.Options{Seed: 1, Workers: 1}, nil)
	s.loseFibre()
	s.Run(time.Minute)
	s.queueAtGate(30, relay.Packet{Behind: 1000}, 40)
	s.queueAtGate(8, relay.Packet{}, 260)
	s.Run(2 * time.Second)
	tamper(s.Network, "m20", func(r *relay.Relay, _ time.Duration) {
		if load := r.Fields.Tightest().Load; load <= 1 {
			t.Errorf("the gate shows a load of %d", load)
		}
	})
}
