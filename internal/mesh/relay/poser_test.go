package relay_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/gen"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

var posedNodes = flag.Int("posed-nodes", 60, "the size of the coast in TestMailGetsPastPosersOnACoast")

// quietly is a level that is heard for a few hops only.
const quietly = field.Floor + 24*field.Neper

// pose has a member hold a node's field, and perhaps those of its anchors, and drop all that it gets for them.
func pose(net *sim.Network, liar, victim identity.Name, level field.Level, anchorsToo bool) {
	ids := []wire.ID{victim.ID()}
	if anchorsToo {
		net.Do(victim, func(n *node.Node, _ time.Duration) { ids = append(ids, n.Status().Anchors...) })
	}
	tamper(net, liar, func(r *relay.Relay, now time.Duration) {
		r.SwallowFor(ids...)
		r.Fields.Hold(now, ids[0], level)
		for _, anchor := range ids[1:] {
			r.Fields.Hold(now, anchor, field.Top)
		}
	})
}

// expectReceipt is expectLetter for a letter of several pieces, whose sender must also hear that it has come.
func expectReceipt(t *testing.T, net *sim.Network, from, to identity.Name, within time.Duration) {
	t.Helper()
	began, letters, outcomes := net.Now(), len(net.Inbox(to)), len(net.Outcomes(from))
	net.Send(from, mail.Offer{To: to, Body: make([]byte, 4000)})
	if !net.RunUntil(within, func() bool { return len(net.Inbox(to)) > letters && len(net.Outcomes(from)) > outcomes }) {
		t.Fatalf("%s has no receipt from %s after %v", from, to, within)
	}
	t.Logf("from %s to %s and back took %v", from, to, net.Now()-began)
}

func beacons(net *sim.Network) (count uint64) {
	for _, name := range net.Names() {
		if net.Running(name) {
			tamper(net, name, func(r *relay.Relay, _ time.Duration) { count += r.Beacons })
		}
	}
	return count
}

func town(t *testing.T, seed uint64, more ...string) *sim.Network {
	net, err := sim.New(chains(5*time.Millisecond, append(more, "home a b c d e f g h clinic")...), sim.Options{Seed: seed})
	if err != nil {
		t.Fatal(err)
	}
	net.Settle(sim.SettleLimit)
	return net
}

// Each poser has its own victim, and goes on lying while the next is played.
func TestMailGetsPastPosersOnACoast(t *testing.T) {
	long.Test(t)
	// In 1, 8 and 31 a poser draws only part of the current. In 67 a trail is laid during a search for a faulty relay.
	for _, seed := range []uint64{0, 1, 2, 8, 27, 31, 67} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s, err := gen.Coast(gen.Options{Nodes: *posedNodes, Weather: "calm", Load: 1, Seconds: 10, Seed: seed})
			if err != nil {
				t.Fatal(err)
			}
			var links []sim.Link
			for _, l := range s.Links {
				links = append(links, sim.Link{A: village(l.A), B: village(l.B), Conditions: radio.Conditions{Delay: l.Delay, KbitPerS: float64(l.KbitPerS), Loss: l.Loss}})
			}
			ends := rand.New(rand.NewPCG(seed, 0)).Perm(*posedNodes)
			for i := range 8 {
				links = append(links, chains(5*time.Millisecond, fmt.Sprint(village(ends[2*i+i&1]), " liar", i))...)
			}
			net, err := sim.New(links, sim.Options{Seed: seed})
			if err != nil {
				t.Fatal(err)
			}
			net.Settle(sim.SettleLimit)
			for i := range 8 {
				level, anchorsToo := []field.Level{quietly, field.Top}[i>>1&1], i >= 4
				t.Run(fmt.Sprint("beside the ", []string{"sender", "victim"}[i&1], ", level ", level, ", anchors ", anchorsToo), func(t *testing.T) {
					sender, victim := village(ends[2*i]), village(ends[2*i+1])
					pose(net, identity.Name(fmt.Sprint("liar", i)), victim, level, anchorsToo)
					net.Run(20 * time.Second)
					expectReceipt(t, net, sender, victim, 4*time.Minute)
					expectReceipt(t, net, sender, victim, 10*time.Second)
					expectReceipt(t, net, victim, sender, 10*time.Second)
				})
			}
		})
	}
}

func TestAPosersVictimCanWriteFirst(t *testing.T) {
	for seed, friend := range []string{"home", "d", "clinic"} {
		net := town(t, uint64(seed), friend+" liar")
		pose(net, "liar", "clinic", field.Top, true)
		net.Run(20 * time.Second)
		expectReceipt(t, net, "clinic", "home", 2*time.Minute)
	}
}

// The two keep each other's copies, so they hear from each other all the while.
func TestMailForAFriendGetsPastAPoser(t *testing.T) {
	net := town(t, 1, "d liar")
	pose(net, "liar", "clinic", field.Top, false)
	net.Run(20 * time.Second)
	const letters = 20
	for range letters {
		net.Send("h", mail.Offer{To: "clinic", Body: []byte("need insulin")})
		net.Run(3 * time.Second)
	}
	if got := len(net.Inbox("clinic")); got != letters {
		t.Fatalf("%d of %d letters have come", got, letters)
	}
}

func TestATrailIsLaidAgainAfterACutARestartOrItsTime(t *testing.T) {
	for seed := range uint64(3) {
		net := town(t, seed, "home liar", "c x y z e")
		pose(net, "liar", "clinic", field.Top, false)
		for _, fault := range []func(){
			func() {},
			func() { net.Cut("c", "d") },
			func() { net.Run(relay.TrailLife) },
			func() {
				net.Restore("c", "d")
				net.Cut("x", "y")
				for _, end := range []identity.Name{"home", "clinic"} {
					net.Kill(end)
					net.Start(end)
				}
			},
		} {
			fault()
			net.Run(10 * time.Second)
			expectReceipt(t, net, "home", "clinic", 40*time.Second)
		}
	}
}

func TestNobodyCallsForANameThatIsOffOrMistypedOrCannotWrite(t *testing.T) {
	net := town(t, 1, "c shop", "d school", "e mill", "home shed", "home barn")
	expectReceipt(t, net, "home", "clinic", 10*time.Second)
	for _, name := range []identity.Name{"clinic", "shop", "shed"} {
		net.Kill(name)
	}
	net.SetDiskHung("school", true)
	net.SetDiskHung("barn", true)
	net.SetDiskFull("mill", true)
	for _, name := range []identity.Name{"clinic", "shop", "shed", "clinik", "mill", "school", "barn"} {
		net.Send("home", mail.Offer{To: name, Body: []byte("are you there?")})
		if net.Run(90 * time.Second); beacons(net) != 0 {
			t.Fatalf("mail for %s has caused a beacon", name)
		}
	}
}

func TestNobodyCallsForANameThatWaitsForADeadFriend(t *testing.T) {
	for seed := range uint64(3) {
		net := town(t, seed, "clinic shore")
		expectReceipt(t, net, "home", "clinic", 10*time.Second)
		net.Kill("shore")
		net.Kill("clinic")
		net.Wipe("clinic")
		net.Start("clinic")
		for _, from := range []identity.Name{"home", "c", "h"} {
			net.Send(from, mail.Offer{To: "clinic", Body: []byte("are you there?")})
		}
		if net.Run(5 * time.Minute); beacons(net) != 0 {
			t.Fatalf("seed %d: %d beacons", seed, beacons(net))
		}
		net.Start("shore")
		if !net.RunUntil(30*time.Second, func() bool { return len(net.Outcomes("home")) == 2 }) {
			t.Fatalf("seed %d: mail does not go on once the friend is back", seed)
		}
	}
}

func TestNobodyCallsForAHalfOpenNodeThatHoldsTheirMailBack(t *testing.T) {
	for seed := range uint64(3) {
		net := town(t, seed, "clinic shore")
		net.IgnoreInbox("clinic", true)
		net.Send("home", mail.Offer{To: "clinic", Body: []byte("never read")})
		net.Run(10 * time.Second)
		net.Kill("shore")
		net.Kill("clinic")
		net.Wipe("clinic")
		net.Start("clinic")
		net.Send("home", mail.Offer{To: "clinic", Body: []byte("are you there?")})
		net.Run(5 * time.Minute)
		if held := net.Node("clinic").Status().Mail.HeldUp; len(held) != 1 || beacons(net) != 0 {
			t.Fatalf("seed %d: %d beacons, while the clinic holds back %+v", seed, beacons(net), held)
		}
	}
}

// It passes the beacons on, so the trail leads through it. The way round it begins at no friend of its own.
func TestMailGetsPastAPoserOnTheQuickestWay(t *testing.T) {
	net := town(t, 1, "b p q r s x f")
	pose(net, "d", "clinic", field.Top, false)
	net.Run(20 * time.Second)
	expectReceipt(t, net, "home", "clinic", 4*time.Minute)
}

func TestMailGetsPastAPoserOfEitherEndOnEitherWay(t *testing.T) {
	long.Test(t)
	for _, liar := range []identity.Name{"c", "d", "e", "q", "x"} {
		for _, victims := range [][]identity.Name{{"clinic"}, {"home"}, {"clinic", "home"}} {
			t.Run(fmt.Sprint(liar, victims), func(t *testing.T) {
				t.Parallel()
				// In some seeds a search for a faulty relay gets a few pieces past a trail that leads through the poser.
				for seed := range uint64(12) {
					net := town(t, seed, "b p q r s x f")
					for _, victim := range victims {
						pose(net, liar, victim, field.Top, false)
					}
					net.Run(20 * time.Second)
					expectReceipt(t, net, "home", "clinic", time.Minute)
					expectReceipt(t, net, "home", "clinic", 10*time.Second)
				}
			})
		}
	}
}

// No trail avoids this poser, so each one fails.
func TestCallsGrowRareIfEveryTrailFails(t *testing.T) {
	net := town(t, 1)
	pose(net, "d", "clinic", field.Top, false)
	net.Run(20 * time.Second)
	net.Send("home", mail.Offer{To: "clinic", Body: make([]byte, 4000)})
	net.Run(3 * time.Minute)
	early := beacons(net)
	if net.Run(6 * time.Minute); early > 16 || beacons(net) > early+4 {
		t.Errorf("there were %d beacons in three minutes, and %d in nine", early, beacons(net))
	}
}

func TestMailGetsPastAMemberThatDrawsAllLookUps(t *testing.T) {
	for _, beside := range []string{"n0", "n3", "n7", "n11"} {
		t.Run(beside, func(t *testing.T) { drawLookUps(t, beside) })
	}
}

func drawLookUps(t *testing.T, beside string) {
	net := coast(t, 5*time.Millisecond, beside+" home liar")
	net.Settle(sim.SettleLimit)
	tamper(net, "liar", func(r *relay.Relay, now time.Duration) {
		landmarks := slices.Sorted(maps.Keys(maps.Collect(r.Fields.Landmarks())))
		r.SwallowFor(landmarks...)
		for _, id := range landmarks {
			r.Fields.Hold(now, id, field.Top)
		}
	})
	net.Run(20 * time.Second)
	expectReceipt(t, net, "home", "n30", 4*time.Minute)
}

func TestMailGetsPastLandmarksThatAllIgnoreLookUps(t *testing.T) { refuseLookUps(t, false) }

// The name then looks like one that is off, for which nobody calls.
func TestMailGetsPastLandmarksThatAllDenyAName(t *testing.T) {
	knownissue.Expect(t, liarIssue)
	refuseLookUps(t, true)
}

func refuseLookUps(t *testing.T, deny bool) {
	const verbLookUp, verbFound, absence = 9, 11, 8
	net := coast(t, 5*time.Millisecond)
	net.Settle(sim.SettleLimit)
	for _, name := range net.Names() {
		tamper(net, name, func(r *relay.Relay, _ time.Duration) {
			if r.Landmark == 0 {
				return
			}
			r.Sift(func(now time.Duration, p *relay.Packet) bool {
				if deny && p.Payload[0] == verbLookUp {
					denial := relay.Anchors{}.Append(append(wire.AppendID([]byte{verbFound}, village(39).ID()), absence))
					r.Send(now, &relay.Packet{Kind: relay.Directory, To: relay.Address{ID: p.From, Anchors: p.FromAnchors}, Payload: denial})
				}
				return p.Payload[0] != verbLookUp
			})
		})
	}
	expectReceipt(t, net, "n0", "n39", 4*time.Minute)
}

// Each sends as many as the others will pass on for one name.
func TestMembersCannotUseUpALinksRationOfBeacons(t *testing.T) {
	var callers []identity.Name
	leaves := []string{"home liar"}
	for i := range 30 {
		callers = append(callers, identity.Name(fmt.Sprint("caller", i)))
		leaves = append(leaves, fmt.Sprintf("%c %s", "abcfgh"[i%6], callers[i]))
	}
	for seed := range uint64(3) {
		net := town(t, seed, leaves...)
		pose(net, "liar", "clinic", field.Top, false)
		for round := 0; len(net.Outcomes("home")) == 0; round++ {
			if round == 6 {
				net.Send("home", mail.Offer{To: "clinic", Body: make([]byte, 4000)})
			} else if round == 6+12 {
				t.Fatalf("seed %d: no receipt after a minute", seed)
			}
			for _, name := range callers {
				tamper(net, name, func(r *relay.Relay, now time.Duration) { r.CallUnrationed(now, r.ID()) })
				net.Run(5 * time.Second / time.Duration(len(callers)))
			}
		}
	}
}

func TestAPosersVictimCanWriteToManyNames(t *testing.T) {
	net := coast(t, 5*time.Millisecond, "n1 liar")
	net.Settle(sim.SettleLimit)
	pose(net, "liar", "n0", field.Top, true)
	net.Run(20 * time.Second)
	const names = 30
	for i := range names {
		net.Send("n0", mail.Offer{To: village(villages - 1 - i), Body: make([]byte, 4000)})
	}
	if net.Run(time.Minute); len(net.Outcomes("n0")) != names {
		t.Fatalf("%d of %d receipts have come", len(net.Outcomes("n0")), names)
	}
}

// The poser is above neither end in its own field. At 33 hops it is about as far from the sender as the anchor is.
func TestMailGetsPastAPoserWithPartOfAnAnchorsCurrent(t *testing.T) {
	for _, hops := range []int{2, 28, 33} {
		t.Run(fmt.Sprint(hops), func(t *testing.T) {
			branch := "n1"
			for i := range hops {
				branch += fmt.Sprint(" b", i)
			}
			net := coast(t, 5*time.Millisecond, branch+" liar")
			net.Settle(sim.SettleLimit)
			expectReceipt(t, net, "n0", "n39", 10*time.Second)
			anchors := net.Node("n39").Status().Anchors
			tamper(net, "liar", func(r *relay.Relay, now time.Duration) {
				r.SwallowFor(village(39).ID())
				for _, id := range anchors {
					r.Fields.Hold(now, id, field.Top)
				}
			})
			net.Run(20 * time.Second)
			for _, within := range []time.Duration{30 * time.Second, 2 * time.Second} {
				for range 20 {
					expectReceipt(t, net, "n0", "n39", within)
				}
			}
		})
	}
}
