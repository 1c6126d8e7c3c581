package relay_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/node"
)

// farCorner is as far from the radio as the mainland goes.
const farCorner = "m224"

func (s *shore) hears(name, landmark identity.Name) (heard bool) {
	tamper(s.Network, name, func(r *relay.Relay, _ time.Duration) { heard = r.Fields.Level(landmark.ID()|1) != field.None })
	return heard
}

// landmarksOf are those of a place.
func (s *shore) landmarksOf(place string) []identity.Name {
	return slices.DeleteFunc(s.Names(), func(name identity.Name) bool {
		return !strings.HasPrefix(string(name), place) || !s.Running(name) || !s.Node(name).Status().Landmark
	})
}

// warden is that of the hamlet.
func (s *shore) warden() (name identity.Name) {
	tamper(s.Network, "h9", func(r *relay.Relay, _ time.Duration) {
		names := s.Names()
		name = names[slices.IndexFunc(names, func(n identity.Name) bool { return n.ID()|1 == r.Fields.World().Warden })]
	})
	return name
}

func TestFarNodesNeverHearAHamletsLandmark(t *testing.T) {
	withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
		s := newShore(t, options, nil)
		watch := func(span time.Duration) {
			for range span / (10 * time.Millisecond) {
				if s.Run(10 * time.Millisecond); s.hears(farCorner, "h0") {
					t.Fatalf("the far corner hears it at %s", s.Now())
				}
			}
		}
		s.loseFibre()
		if watch(20 * time.Second); !s.hears(s.warden(), "h0") {
			t.Error("its warden does not hear it")
		}
		expectLetter(t, s.Network, farCorner, "h9", 6*time.Second)
		expectLetter(t, s.Network, "h5", farCorner, 6*time.Second)
		s.Restore("h15", "m200")
		if watch(20 * time.Second); len(s.landmarksOf("h")) > 0 {
			t.Error("it has not retired")
		}
		expectLetter(t, s.Network, farCorner, "h9", time.Second)
	})
}

func TestAHamletsMailOutlivesItsWarden(t *testing.T) {
	for what, strike := range map[string]func(*shore, identity.Name){
		"dead":      func(s *shore, name identity.Name) { s.Kill(name) },
		"restarted": func(s *shore, name identity.Name) { s.Kill(name); s.Start(name) },
		"wiped":     func(s *shore, name identity.Name) { s.Kill(name); s.Wipe(name); s.Start(name) },
	} {
		t.Run(what, func(t *testing.T) {
			long.Test(t)
			withAndWithoutGroups(t, func(t *testing.T, options sim.Options) {
				s := newShore(t, options, nil)
				s.loseFibre()
				s.Run(time.Minute)
				expectLetter(t, s.Network, farCorner, "h9", 6*time.Second)
				strike(s, s.warden())
				expectLetter(t, s.Network, farCorner, "h9", promised)
				s.exchange("h", "m", promised)
				if s.Run(time.Minute); s.hears(farCorner, "h0") {
					t.Error("the far corner hears the hamlet's landmark")
				}
				s.exchange("h", "m", 6*time.Second)
			})
		})
	}
}

func TestAHamletIsHeardEverywhereIfNoWardenWillDo(t *testing.T) {
	for what, c := range map[string]struct {
		old  identity.Name
		more []sim.Link
	}{
		"a home of 0.7":        {old: "h10"},
		"an inner gate of 0.7": {old: "h0"},
		"two radios":           {more: []sim.Link{slowRadio("h3", "m22")}},
	} {
		t.Run(what, func(t *testing.T) {
			s := newShore(t, sim.Options{Seed: 1, Groups: 4, Workers: 1}, nil, c.more...)
			if c.old != "" {
				s.restart(c.old)
				tamper(s.Network, c.old, func(r *relay.Relay, _ time.Duration) { r.Links.Revision = link.ThinRevision })
				s.Run(20 * time.Second)
			}
			s.loseFibre()
			if s.Run(20 * time.Second); !s.hears(farCorner, s.landmarksOf("h")[0]) {
				t.Error("the far corner does not hear its landmark")
			}
			s.exchange("h", "m", 6*time.Second)
			s.Run(5 * time.Minute) // until then, any landmark of a high rank may be taken for a mistake of the start
			s.Restore("h15", "m200")
			if s.Run(10 * time.Second); len(s.landmarksOf("h")) == 0 {
				t.Error("the anchor that senders know has gone with the stub")
			}
		})
	}
}

func TestAHamletWhoseFieldFallsShortOfItsWardenIsSoonHeardEverywhere(t *testing.T) {
	s := newShore(t, sim.Options{Seed: 1, Workers: 1}, nil)
	s.loseFibre()
	s.Run(time.Minute)
	beyond := slices.DeleteFunc(s.landmarksOf("m"), func(name identity.Name) bool { return s.hears(name, "h0") })
	tamper(s.Network, "m20", func(r *relay.Relay, _ time.Duration) {
		r.Fields.SetWardship(field.Wardship{Warden: beyond[0].ID() | 1})
	})
	if s.Run(13 * time.Second); !s.hears(farCorner, "h0") {
		t.Error("the far corner does not hear its landmark")
	}
	s.exchange("h", "m", 6*time.Second)
}

// In a large network, what is left of a home's own field lingers around its lost fibre for half a minute.
func TestMailForAHamletPassesTheEchoOfItsOwnField(t *testing.T) {
	s := newShore(t, sim.Options{Seed: 1, Workers: 1}, nil)
	s.loseFibre()
	s.Run(time.Minute)
	tamper(s.Network, "m21", func(r *relay.Relay, now time.Duration) {
		r.Fields.Hold(now, identity.Name("h9").ID(), field.Floor+14*field.Neper)
	})
	s.Run(20 * time.Second)
	tamper(s.Network, s.warden(), func(r *relay.Relay, _ time.Duration) {
		if r.Fields.Level(identity.Name("h9").ID()) == field.None {
			t.Fatal("the echo does not reach the warden")
		}
	})
	expectLetter(t, s.Network, farCorner, "h9", 6*time.Second)
}

// Both places have names of low rank, and join a network that has its landmarks already.
func TestOnlyALargePlaceOnOneLinkElectsLandmarks(t *testing.T) {
	long.Test(t)
	s := newShore(t, sim.Options{Seed: 1, Workers: 1}, nil, slices.Concat(square("b", 4), square("t", 12), []sim.Link{wired("b0", "m100"), wired("t0", "m110")})...)
	late := slices.DeleteFunc(s.Names(), func(name identity.Name) bool { return name[0] != 'b' && name[0] != 't' })
	for _, name := range late {
		s.Kill(name)
		s.Wipe(name)
	}
	s.Run(time.Minute)
	for _, name := range late {
		s.Start(name)
	}
	if s.Run(time.Minute); len(s.landmarksOf("b")) > 0 || len(s.landmarksOf("t")) < 3 {
		t.Errorf("the hamlet has %v, and the town %v", s.landmarksOf("b"), s.landmarksOf("t"))
	}
	s.exchange("b", "t", time.Second)
}

// The hamlets have two radios each, so everyone hears their landmarks, whose ranks say nothing of the network's size.
func TestHamletsLandmarksMakeNoTownSayThatItIsCutOff(t *testing.T) {
	const hamlets = 14
	links := square("m", 10)
	for i := range hamlets {
		gate, home := nameOf("gate", i), nameOf("home", i)
		links = append(links, wired(gate, home), wired(home, nameOf("m", 60+i)), slowRadio(gate, nameOf("m", 3*i)), slowRadio(gate, nameOf("m", 3*i+1)))
	}
	net, err := sim.New(links, sim.Options{Seed: 1, Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	net.Settle(sim.SettleLimit)
	look := func() node.Status {
		for range 8 {
			net.Do("m99", (*node.Node).CheckReach)
			net.Run(5 * time.Second)
		}
		return net.Node("m99").Status()
	}
	before := look()
	for i := range hamlets {
		net.Cut(nameOf("home", i), nameOf("m", 60+i))
	}
	after := look()
	if before.Landmarks >= 24 || after.Landmarks < 24 {
		t.Fatalf("%d landmarks have become %d, which does not cross the size of the sample", before.Landmarks, after.Landmarks)
	}
	if after.Reach.CutOff() || after.Reach.Nodes < len(net.Names())*3/4 {
		t.Errorf("the reach is %+v", after.Reach)
	}
}

func (s *shore) accepted(calls []*sim.Answer) (count int) {
	for _, c := range calls {
		if c.Done && c.Err == nil {
			count++
		}
	}
	return count
}

func TestAFarStrangersBurstForAHamletIsRefused(t *testing.T) {
	const letters, size = 100, 1000
	s := newShore(t, sim.Options{Seed: 1, Workers: 1}, nil)
	s.loseFibre()
	s.Run(time.Minute)
	var calls []*sim.Answer
	for range letters {
		calls = append(calls, s.Send(farCorner, mail.Offer{To: "h9", Body: make([]byte, size), Deadline: time.Hour}))
	}
	s.Run(10 * time.Second)
	count := s.accepted(calls)
	if t.Logf("%d accepted", count); time.Duration(count*size/(radioKbitPerS*125))*time.Second > promised {
		t.Errorf("%d letters were accepted, which the radio cannot carry in %s", count, promised)
	}
}

func TestAFarCrowdHearsThatAHamletsRadioIsFull(t *testing.T) {
	const senders, gap = 100, 400 * time.Millisecond
	s := newShore(t, sim.Options{Seed: 1, Workers: 1}, nil)
	s.loseFibre()
	s.Run(time.Minute)
	var calls []*sim.Answer
	for i := range senders {
		calls = append(calls, s.Send(nameOf("m", 224-i), mail.Offer{To: nameOf("h", 1+i%15), Body: make([]byte, 1000), Deadline: time.Hour}))
		s.Run(gap)
	}
	s.Run(5 * time.Second)
	count := s.accepted(calls)
	if t.Logf("%d accepted", count); count > senders*3/4 {
		t.Errorf("%d of %d were accepted", count, senders)
	}
}

func TestNobodyIsInAStubWhileWiresJoinAll(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if seed > 1 {
				long.Test(t)
			}
			s := joinedTowns(t, sim.Options{Seed: seed, Groups: 1 + 3*int(seed%2), Workers: 1})
			s.Run(10 * time.Second)
			for _, name := range s.Names() {
				s.expectStub(name, false)
			}
		})
	}
}
