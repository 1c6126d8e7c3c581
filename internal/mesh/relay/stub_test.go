package relay_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

const (
	mainlandSide  = 15 // which gives it about 22 landmarks
	hamletHomes   = 16
	radioKbitPerS = 5
	promised      = 30 * time.Second
)

func nameOf(place string, i int) identity.Name { return identity.Name(fmt.Sprint(place, i)) }

func wired(a, b identity.Name) sim.Link {
	return sim.Link{A: a, B: b, Conditions: radio.Conditions{Delay: 4 * time.Millisecond, KbitPerS: 10_000}}
}

func slowRadio(a, b identity.Name) sim.Link {
	return sim.Link{A: a, B: b, Conditions: radio.Conditions{Delay: 60 * time.Millisecond, KbitPerS: radioKbitPerS, Loss: 0.03}}
}

func square(place string, side int) (links []sim.Link) {
	for i := range side * side {
		if i%side > 0 {
			links = append(links, wired(nameOf(place, i-1), nameOf(place, i)))
		}
		if i >= side {
			links = append(links, wired(nameOf(place, i-side), nameOf(place, i)))
		}
	}
	return links
}

// A shore is a mainland "m" and a hamlet "h", with a fibre from h15 to m200 and a radio from h0 to m20.
type shore struct {
	*sim.Network
	t       *testing.T
	letters int
}

// newShore has the nodes that old picks speak on their links as v0.6 does.
func newShore(t *testing.T, options sim.Options, old func(identity.Name) bool, more ...sim.Link) *shore {
	t.Parallel()
	links := append([]sim.Link{slowRadio("h0", "m20"), wired("h15", "m200")}, square("m", mainlandSide)...)
	net, err := sim.New(append(append(links, square("h", 4)...), more...), options)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range net.Names() {
		if old != nil && old(name) {
			tamper(net, name, func(r *relay.Relay, _ time.Duration) { r.Links.Revision = link.FirstRevision })
		}
	}
	if _, ok := net.Settle(2 * sim.SettleLimit); !ok {
		t.Fatal("the network did not settle")
	}
	return &shore{Network: net, t: t}
}

func (s *shore) loseFibre() { s.Cut("h15", "m200") }

// exchange has strangers write to each other, one after another, in both directions between two places.
func (s *shore) exchange(a, b string, within time.Duration) {
	s.t.Helper()
	someone := func(place string, salt int) identity.Name {
		if place == "m" {
			return nameOf(place, 21+(s.letters*37+salt)%179)
		}
		return nameOf(place, 1+(s.letters*5+salt)%(hamletHomes-1))
	}
	for range 6 {
		s.letters, a, b = s.letters+1, b, a
		expectLetter(s.t, s.Network, someone(a, 0), someone(b, 7), within)
	}
}

func (s *shore) expectStub(name identity.Name, want bool) {
	s.t.Helper()
	tamper(s.Network, name, func(r *relay.Relay, _ time.Duration) {
		if got := r.Fields.World().Exit != 0; got != want {
			s.t.Errorf("%s is in a stub: %t", name, got)
		}
	})
}

// routingBytes are those of adverts and books on the radio, which is the first link.
func (s *shore) routingBytes() (sum uint64) {
	for _, f := range s.Flows()[:2] {
		sum += f.Kinds.Adverts + f.Kinds.Registrations
	}
	return sum
}

func (s *shore) restart(name identity.Name) {
	s.Kill(name)
	s.Run(10 * time.Second)
	s.Start(name)
}

// withAndWithoutGroups plays each on three seeds, if the long tests are on.
func withAndWithoutGroups(t *testing.T, play func(*testing.T, sim.Options)) {
	for seed := range uint64(6) {
		options := sim.Options{Seed: seed, Groups: 1 + 3*int(seed%2), Workers: 1}
		t.Run(fmt.Sprintf("seed %d, %d groups", seed, options.Groups), func(t *testing.T) {
			if seed > 1 {
				long.Test(t)
			}
			play(t, options)
		})
	}
}

func TestAHamletKeepsItsMailThroughTheLossAndReturnOfItsFibre(t *testing.T) {
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		s := newShore(t, options, nil)
		s.expectStub("h0", false)
		s.loseFibre()
		s.exchange("h", "m", promised)
		s.Run(time.Minute)
		s.expectStub("h9", true)
		s.expectStub("m20", false)
		s.exchange("h", "m", 6*time.Second)
		s.exchange("h", "h", time.Second)

		s.Restore("h15", "m200")
		s.exchange("h", "m", promised)
		if _, ok := s.Settle(sim.SettleLimit); !ok {
			t.Error("the network did not settle again")
		}
		s.expectStub("h9", false)
		s.exchange("h", "m", time.Second)
	})
}

func TestAStormOnTheMainlandTakesLittleOfAHamletsRadio(t *testing.T) {
	long.Test(t)
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		const span = 2 * time.Minute
		s := newShore(t, options, nil)
		s.loseFibre()
		s.Run(time.Minute)
		before := s.routingBytes()
		for round := range 2 {
			for i := 9 * mainlandSide; i < mainlandSide*mainlandSide; i++ {
				[]func(identity.Name){s.Kill, s.Start}[round](nameOf("m", i))
			}
			s.Run(span / 2)
		}
		if share := float64(s.routingBytes()-before) / (2 * radioKbitPerS * 125 * span.Seconds()); share > 0.01 {
			t.Errorf("adverts and books took %.1f%% of the radio", 100*share)
		}
		s.exchange("h", "m", 6*time.Second)
	})
}

func TestAHamletsMailResumesAfterEachFailureOfItsRadio(t *testing.T) {
	long.Test(t)
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		s := newShore(t, options, nil)
		s.loseFibre()
		s.Run(time.Minute)
		for _, end := range []identity.Name{"h0", "m20"} {
			s.restart(end)
			s.exchange("h", "m", promised)
		}
		s.Kill("h0")
		s.exchange("h", "h", promised)
		s.Wipe("h0")
		s.Start("h0")
		s.exchange("h", "m", promised)

		s.Cut("h0", "m20")
		s.exchange("h", "h", promised)
		s.Run(15 * time.Minute)
		s.expectStub("h9", false)
		s.exchange("h", "h", time.Second)
		s.Restore("h0", "m20")
		s.exchange("h", "m", promised)
		s.expectStub("h9", true)
	})
}

func TestMailFromAHamletResumesWhenANameOnTheMainlandReturns(t *testing.T) {
	long.Test(t)
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		const off = 12
		s := newShore(t, options, nil)
		s.loseFibre()
		for i := range off {
			s.Kill(nameOf("m", 100+3*i))
		}
		s.Run(time.Minute)
		for i := range off {
			s.Send(nameOf("h", 1+i), mail.Offer{To: nameOf("m", 100+3*i), Body: []byte("are you there?"), Deadline: time.Hour})
		}
		s.Run(5 * time.Minute)
		for _, name := range []identity.Name{"m103", "m118", "m127"} {
			if s.Start(name); !s.RunUntil(promised, func() bool { return len(s.Inbox(name)) > 0 }) {
				t.Errorf("%s has not had its letter", name)
			}
		}
	})
}

func TestAHamletPollsForNamesOfAllGroupsInOnePacket(t *testing.T) {
	const off, leastEach = 12, 3 // bytes
	s := newShore(t, sim.Options{Seed: 1, Groups: 4, Workers: 1}, nil)
	s.loseFibre()
	for i := range off {
		s.Kill(nameOf("m", 100+3*i))
	}
	s.Run(time.Minute)
	for i := range off {
		s.Send("h5", mail.Offer{To: nameOf("m", 100+3*i), Body: []byte("are you there?"), Deadline: time.Hour})
	}
	longest := 0
	tamper(s.Network, "h0", func(r *relay.Relay, _ time.Duration) {
		r.Watch = func(step relay.Step, l *link.Link, p *relay.Packet) {
			if step == relay.Left && l.Friend.Name == "m20" && p.Kind == relay.Directory && directory.Cause(p.Payload) == "directory: poll" {
				longest = max(longest, len(p.Payload))
			}
		}
	})
	if s.Run(2 * time.Minute); longest < off*leastEach {
		t.Errorf("the longest poll has %d bytes", longest)
	}
	for i := range off {
		name := nameOf("m", 100+3*i)
		if s.Start(name); !s.RunUntil(promised, func() bool { return len(s.Inbox(name)) > 0 }) {
			t.Errorf("%s has not had its letter", name)
		}
	}
}

// The mainland's books lack the page of a landmark that the hamlet has just elected, so any name might be on it.
func TestAMainlandDoesNotSeekItsMissingNamesInAHamlet(t *testing.T) {
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		s := newShore(t, options, nil)
		s.loseFibre()
		const span = 15 * time.Second
		before := s.Flows()[1].Kinds.LookUps
		for i := range 2 * mainlandSide * mainlandSide {
			s.Send(nameOf("m", i/2), mail.Offer{To: nameOf("nobody", i), Body: []byte("are you there?"), Deadline: time.Hour})
		}
		s.Run(span)
		if share := float64(s.Flows()[1].Kinds.LookUps-before) / (radioKbitPerS * 125 * span.Seconds()); share > 0.03 {
			t.Errorf("look-ups took %.1f%% of the way into the hamlet", 100*share)
		}
		s.exchange("h", "m", 6*time.Second)
	})
}

// Each landmark of a stub asks across the radio for itself.
func TestAHamletWhosePowerReturnsWithNoFibreElectsFewLandmarks(t *testing.T) {
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		s := newShore(t, options, nil)
		for i := range hamletHomes {
			s.Kill(nameOf("h", i))
		}
		s.loseFibre()
		s.Cut("h0", "m20")
		s.Run(30 * time.Second)
		for i := range hamletHomes {
			s.Start(nameOf("h", i))
		}
		s.Run(2500 * time.Millisecond) // the exits come late, but before anyone's turn in a network with no landmark
		s.Restore("h0", "m20")
		s.Run(15 * time.Second)
		var landmarks []identity.Name
		for i := range hamletHomes {
			tamper(s.Network, nameOf("h", i), func(r *relay.Relay, _ time.Duration) {
				if r.Landmark != 0 {
					landmarks = append(landmarks, nameOf("h", i))
				}
			})
		}
		if len(landmarks) != 1 {
			t.Errorf("the hamlet's landmarks are %v", landmarks)
		}
		s.exchange("h", "m", promised)
	})
}

// The places "a" and "b" and the lone home never have a fibre.
func TestStubsHangOnOneAnotherAndOnSeveralRadios(t *testing.T) {
	long.Test(t)
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		oneSided := slowRadio("b15", "m180")
		oneSided.OnlyAKnowsRate = true
		more := append(square("a", 4), slowRadio("a0", "h12"), slowRadio("b0", "m100"), oneSided, slowRadio("lone", "m50"))
		s := newShore(t, options, nil, append(more, square("b", 4)...)...)
		s.loseFibre()
		s.Run(time.Minute)
		for _, name := range []identity.Name{"h9", "a9", "b9", "lone"} {
			s.expectStub(name, true)
		}
		for _, pair := range []string{"am", "ah", "bm", "ab"} {
			s.exchange(pair[:1], pair[1:], 15*time.Second)
		}
		expectLetter(t, s.Network, "lone", "a7", 15*time.Second)
		expectLetter(t, s.Network, "b7", "lone", 15*time.Second)
		s.Cut("b0", "m100")
		s.exchange("b", "m", promised)
	})
}

// joinedTowns adds a town "t", with a wire to the mainland and a radio to the hamlet.
func joinedTowns(t *testing.T, options sim.Options) *shore {
	oneSided := slowRadio("t0", "h12")
	oneSided.OnlyAKnowsRate = true
	return newShore(t, options, nil, append(square("t", mainlandSide), wired("t224", "m0"), oneSided)...)
}

// Both towns have many landmarks, and neither hears the other until the lighter has opened its gate.
func twoLargeTowns(t *testing.T, options sim.Options, within time.Duration) {
	s := joinedTowns(t, options)
	s.loseFibre()
	s.Cut("t224", "m0")
	s.Run(2 * time.Minute)
	for _, pair := range []string{"tm", "th", "hm"} {
		s.exchange(pair[:1], pair[1:], within)
	}
}

func TestTwoLargeTownsFindEachOtherThroughAHamlet(t *testing.T) {
	long.Test(t)
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		twoLargeTowns(t, options, 15*time.Second)
	})
}

func TestAHamletGetsItsMailBesideNodesThatKnowNoStubs(t *testing.T) {
	long.Test(t)
	only := func(old identity.Name) func(identity.Name) bool {
		return func(name identity.Name) bool { return name == old }
	}
	for what, old := range map[string]func(identity.Name) bool{
		"a home":         only("h9"),
		"the inner gate": only("h0"),
		"the outer gate": only("m20"),
		"half of all":    func(name identity.Name) bool { return wire.Mix(uint64(name.ID()))%2 == 0 },
		"the mainland beyond the gate's friends": func(name identity.Name) bool {
			return name[0] == 'm' && !strings.Contains(" m20 m19 m21 m5 m35 ", " "+string(name)+" ")
		},
	} {
		t.Run(what, func(t *testing.T) {
			withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
				s := newShore(t, options, old)
				s.loseFibre()
				s.Run(90 * time.Second)
				s.exchange("h", "m", promised)
				expectLetter(t, s.Network, "h9", "m111", promised)
				expectLetter(t, s.Network, "m222", "h9", promised)
			})
		})
	}
}

// The sender has an address from before the cut, and expects an answer within a second.
func TestAGateKeepsAHastySendersRepeatsOffTheRadio(t *testing.T) {
	s := newShore(t, sim.Options{Seed: 1}, nil)
	expectLetter(t, s.Network, "m170", "h9", time.Second)
	s.loseFibre()
	s.Run(time.Minute)
	repeats := 0
	tamper(s.Network, "m20", func(r *relay.Relay, _ time.Duration) {
		r.Watch = func(step relay.Step, l *link.Link, p *relay.Packet) {
			if step == relay.Left && l.Friend.Name == "h0" && p.Repeat {
				repeats++
			}
		}
	})
	s.Send("m170", mail.Offer{To: "h9", Body: make([]byte, 700)})
	if s.Run(promised); repeats > 0 || len(s.Inbox("h9")) != 2 {
		t.Errorf("%d repeats crossed, and h9 has %d letters", repeats, len(s.Inbox("h9")))
	}
}

func TestAGateLetsARepeatCrossWhoseFirstTryCannotHave(t *testing.T) {
	s := newShore(t, sim.Options{Seed: 1}, nil)
	s.loseFibre()
	s.Run(time.Minute)
	crosses := func(from, to identity.Name, p relay.Packet, size int) (crossed bool) {
		p.Hops, p.To.ID, p.Payload = 1, to.ID(), make([]byte, size)
		tamper(s.Network, from, func(r *relay.Relay, now time.Duration) {
			r.Watch = func(step relay.Step, _ *link.Link, other *relay.Packet) {
				crossed = crossed || step == relay.Left && other == &p
			}
			r.SendBy(now, r.Links.Find(to.ID()).Slot, &p)
		})
		s.Run(700 * time.Millisecond)
		return crossed
	}
	const question, body = 40, 120
	repeat := relay.Packet{Repeat: true}
	if !crosses("m20", "h0", relay.Packet{}, question) || crosses("m20", "h0", repeat, question) {
		t.Fatal("a question did not cross, or its repeat did")
	}
	if !crosses("m20", "h0", repeat, body) {
		t.Error("a body was taken for the repeat of a question")
	}
	if crosses("h0", "m20", relay.Packet{Kind: relay.Signal}, question); !crosses("m20", "h0", repeat, body) {
		t.Error("a repeat was dropped after the answer")
	}
	if repeat.FromAnchors[0] = 11; !crosses("m20", "h0", repeat, body) {
		t.Error("a repeat was dropped, though its sender has other anchors")
	}
}

// Mail fills the way in, so the hamlet's landmark loses patience and asks its other exit too.
func TestAGateQueuesOneAnswerAboutAName(t *testing.T) {
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		const homes, each = 14, 3
		s := newShore(t, options, nil)
		s.loseFibre()
		s.Run(time.Minute)
		records := 0
		tamper(s.Network, "m20", func(r *relay.Relay, _ time.Duration) {
			r.Watch = func(step relay.Step, l *link.Link, p *relay.Packet) {
				if step == relay.Left && l.Friend.Name == "h0" && p.Kind == relay.Directory && !p.Upkeep && len(p.Payload) > 100 {
					records++
				}
			}
		})
		for i := range homes {
			s.Send(nameOf("m", 30+11*i), mail.Offer{To: nameOf("h", 1+i), Body: make([]byte, 700)})
			for j := range each {
				s.Send(nameOf("h", 1+i), mail.Offer{To: nameOf("m", 31+j+11*i), Body: []byte("are you well?")})
			}
		}
		if s.Run(2 * time.Minute); records >= 2*homes*each {
			t.Errorf("%d records crossed for %d names", records, homes*each)
		}
		for i := range homes * each {
			if name := nameOf("m", 31+i%each+11*(i/each)); len(s.Inbox(name)) != 1 {
				t.Errorf("%s has %d letters", name, len(s.Inbox(name)))
			}
		}
	})
}
