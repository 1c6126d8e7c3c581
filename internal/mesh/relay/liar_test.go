package relay_test

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

const liarIssue = "A member who lies can stop other people's mail"

func tamper(net *sim.Network, name identity.Name, do func(*relay.Relay, time.Duration)) {
	net.Do(name, func(n *node.Node, now time.Duration) {
		do((*relay.Relay)(reflect.ValueOf(n).Elem().FieldByName("relay").UnsafePointer()), now)
	})
}

// A lie is told by leaves, which are on nobody's way.
type lie struct {
	liars []identity.Name
	tell  func(r *relay.Relay, now time.Duration, liar int)
}

var (
	drawsMail = lie{[]identity.Name{"liar1"}, func(r *relay.Relay, now time.Duration, _ int) {
		r.Fields.Hold(now, identity.Name("clinic").ID(), field.Top)
	}}
	fillsTable = lie{[]identity.Name{"liar2", "liar3"}, func(r *relay.Relay, now time.Duration, liar int) {
		for i := range wire.ID(field.MaxFields / 2) {
			r.Fields.Hold(now, (i+1)<<16|wire.ID(liar)<<1, field.Top/2)
		}
	}}
)

func makesUpLandmarks(count wire.ID) lie { return makesUpLandmarksApart(count, 1<<16) }

func makesUpLandmarksApart(count, apart wire.ID) lie {
	return lie{[]identity.Name{"liar2"}, func(r *relay.Relay, now time.Duration, _ int) {
		for i := range count {
			r.Fields.Hold(now, (i+1)*apart|1, field.Top)
		}
	}}
}

// told returns a town that has heard the lie for a minute, in which the clinic has just started for the first time.
func (l lie) told(t *testing.T, seed uint64) *sim.Network { return l.toldBeside(t, seed, "a") }

// toldBeside is told, with the first liar as a friend of that node.
func (l lie) toldBeside(t *testing.T, seed uint64, friend string) *sim.Network {
	net, err := sim.New(chains(5*time.Millisecond, "home a b c d e f g h clinic", friend+" liar1", "h liar2", "h liar3"), sim.Options{Seed: seed})
	if err != nil {
		t.Fatal(err)
	}
	net.Kill("clinic")
	net.Run(time.Minute)
	for i, name := range l.liars {
		tamper(net, name, func(r *relay.Relay, now time.Duration) { l.tell(r, now, i) })
	}
	net.Run(time.Minute)
	net.Start("clinic")
	return net
}

func expectLetter(t *testing.T, net *sim.Network, from, to identity.Name, within time.Duration) {
	t.Helper()
	began, had := net.Now(), len(net.Inbox(to))
	net.Send(from, mail.Offer{To: to, Body: []byte("need insulin")})
	if !net.RunUntil(within, func() bool { return len(net.Inbox(to)) > had }) {
		t.Fatalf("the letter from %s to %s has not arrived after %v", from, to, within)
	}
	t.Logf("the letter from %s to %s took %v", from, to, net.Now()-began)
}

func TestAFewMadeUpLandmarksStopNoMail(t *testing.T) {
	for seed := range uint64(3) {
		for _, apart := range []wire.ID{1 << 16, 1 << 32} {
			expectLetter(t, makesUpLandmarksApart(8, apart).told(t, seed), "home", "clinic", 2*time.Minute)
		}
	}
}

func TestMailFlowsAgainOnceALiarHasGone(t *testing.T) {
	for name, l := range map[string]lie{"none": {}, "draws": drawsMail, "fills": fillsTable, "makes up": makesUpLandmarks(field.MaxLandmarks / 2)} {
		t.Run(name, func(t *testing.T) {
			net := l.told(t, 1)
			net.Run(time.Minute)
			for _, liar := range l.liars {
				net.Kill(liar)
			}
			expectLetter(t, net, "home", "clinic", 2*time.Minute)
		})
	}
}

func village(i int) identity.Name { return identity.Name(fmt.Sprint("n", i)) }

const villages = 40

// coast is a row of villages so far apart that some have only one anchor.
func coast(t *testing.T, hop time.Duration, more ...string) *sim.Network {
	return coastWith(t, sim.Options{Seed: 1}, hop, more...)
}

func coastWith(t *testing.T, options sim.Options, hop time.Duration, more ...string) *sim.Network {
	var row string
	for i := range villages {
		row += " " + string(village(i))
	}
	net, err := sim.New(chains(hop, append(more, row)...), options)
	if err != nil {
		t.Fatal(err)
	}
	return net
}

func TestMailGetsPastTheOnlyLandmarkNearBy(t *testing.T) {
	const verbLookUp, verbFound = 9, 11
	const landmark, from, to = 12, 13, 32
	for _, fault := range []string{"answers nothing", "finds no names", "finds them in the wrong place"} {
		t.Run(fault, func(t *testing.T) {
			net := coast(t, 150*time.Millisecond)
			net.Settle(sim.SettleLimit)
			var record []byte
			tamper(net, village(to+1), func(r *relay.Relay, _ time.Duration) {
				record = append(r.Links.Find(village(to).ID()).Friend.Append(nil), directory.FirstEra)
			})
			asked := 0
			tamper(net, village(landmark), func(r *relay.Relay, _ time.Duration) {
				r.Sift(func(now time.Duration, p *relay.Packet) bool {
					if p.Payload[0] != verbLookUp {
						return fault != "answers nothing"
					}
					if asked++; fault == "finds them in the wrong place" {
						found := relay.Anchors{r.Landmark}.Append(append(wire.AppendID([]byte{verbFound}, village(to).ID()), 0))
						r.Send(now, &relay.Packet{Kind: relay.Directory, To: relay.Address{ID: p.From}, Payload: append(found, record...)})
					}
					return false
				})
			})
			expectLetter(t, net, village(from), village(to), time.Minute)
			if asked < 3 {
				t.Fatalf("%s was asked %d times, so it is not the only landmark of %s", village(landmark), asked, village(from))
			}
		})
	}
}

// The landmarks around the liar would copy their books from its landmarks alone, and the coast's halves would not meet.
func TestNamesSpreadPastMadeUpLandmarks(t *testing.T) {
	net := coast(t, 5*time.Millisecond, "n20 liar2")
	net.Kill(village(0))
	net.Run(time.Minute)
	tamper(net, "liar2", func(r *relay.Relay, now time.Duration) { makesUpLandmarks(8).tell(r, now, 0) })
	net.Run(2 * time.Minute)
	net.Start(village(0))
	net.Run(30 * time.Second)
	asked := 0
	for i := 10; i < villages; i++ {
		net.Send(village(i), mail.Offer{To: village(0), Body: []byte("welcome")})
		asked++
	}
	if net.Run(3 * time.Second); len(net.Inbox(village(0))) != asked {
		t.Fatalf("%d of %d letters have arrived", len(net.Inbox(village(0))), asked)
	}
}

// tellOfTheLastEdition has the liar send a landmark news of its own page.
func tellOfTheLastEdition(net *sim.Network, page wire.ID) {
	const verbNews, lastEdition, lines = 4, 1 << 62, 1000
	news := append(wire.AppendID([]byte{verbNews}, 1), 0, 0, 0, 0, 0, 0, 1, 0, 0)
	news = append(binary.AppendUvarint(binary.AppendUvarint(wire.AppendID(news, page), lastEdition), lines), 0)
	tamper(net, "liar", func(r *relay.Relay, now time.Duration) {
		r.Send(now, &relay.Packet{Kind: relay.Directory, To: relay.Address{ID: page}, Payload: news})
	})
}

// Newcomers join at each stage of the page's way back to its first edition, and the landmark also restarts on the way.
func TestForgedNewsRetiresNoLandmark(t *testing.T) {
	var newcomers []identity.Name
	var leaves []string
	for i := range 12 {
		newcomers, leaves = append(newcomers, identity.Name(fmt.Sprint("home", i))), append(leaves, fmt.Sprint("n12 home", i))
	}
	net := coast(t, 150*time.Millisecond, append(leaves, "n5 liar")...)
	for _, name := range newcomers {
		net.Kill(name)
	}
	net.Run(2 * time.Minute)
	page := village(12).ID() | 1
	tellOfTheLastEdition(net, page)
	for i, name := range newcomers {
		if i == 1 || i == 10 {
			net.Kill(village(12))
			net.Start(village(12))
		}
		net.Start(name)
		net.Run(45 * time.Second)
		tamper(net, village(12), func(r *relay.Relay, _ time.Duration) {
			if r.Landmark != page {
				t.Fatalf("it is no landmark when %s has joined", name)
			}
		})
		expectLetter(t, net, village(25+i), name, 30*time.Second)
	}
}

// A landmark that is told of the last edition of its page can begin no later one, so copies of that page go stale.
func TestAPageRecoversFromItsLastEdition(t *testing.T) {
	net := coast(t, 150*time.Millisecond, "n5 liar", "n12 clinic", "n12 shop")
	net.Kill("clinic")
	net.Run(2 * time.Minute)
	tell := func() {
		tellOfTheLastEdition(net, village(12).ID()|1)
		net.Run(30 * time.Second)
	}
	tell()
	for range 2 { // the page grows, and is shorter when it is next written afresh
		net.Kill("shop")
		net.Run(40 * time.Second)
		net.Start("shop")
		net.Run(20 * time.Second)
	}
	tell()
	net.Kill("liar")
	net.Start("clinic")
	net.Run(time.Minute)
	expectLetter(t, net, "n30", "clinic", time.Minute)
	net.Run(15 * time.Minute)
	expectLetter(t, net, "n0", "clinic", time.Minute)
}

// The liar's landmarks use up what each node takes from one friend. Others are refused meanwhile.
func TestALandmarkThatFoundNoRoomIsHeardOnceThereIsSome(t *testing.T) {
	const late wire.ID = 1<<40 | 1
	net := makesUpLandmarks(field.MaxLandmarks/2).told(t, 1)
	heard := func() (level field.Level) {
		tamper(net, "home", func(r *relay.Relay, _ time.Duration) { level = r.Fields.Level(late) })
		return level
	}
	tamper(net, "liar3", func(r *relay.Relay, now time.Duration) { r.Fields.Hold(now, late, field.Top) })
	if net.Run(time.Minute); heard() != field.None {
		t.Fatal("there was room for the landmark")
	}
	net.Kill("liar2")
	if net.Run(90 * time.Second); heard() == field.None {
		t.Fatal("the landmark is still unknown 90 s after the liar has gone")
	}
}

func TestAMemberCannotDrawAnothersMailAndDropIt(t *testing.T) {
	long.Test(t)
	for _, friend := range []string{"home", "a", "c", "e", "g", "h"} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint("beside ", friend, ", seed ", seed), func(t *testing.T) {
				expectLetter(t, drawsMail.toldBeside(t, seed, friend), "home", "clinic", 2*time.Minute)
			})
		}
	}
}

func TestMailGetsPastAMemberThatDrawsItBesideTheFirstRelay(t *testing.T) {
	for seed := range uint64(3) {
		expectLetter(t, drawsMail.told(t, seed), "home", "clinic", 2*time.Minute)
	}
}

func TestManyMadeUpLandmarksStopNoMail(t *testing.T) {
	expectLetter(t, makesUpLandmarks(200).told(t, 1), "home", "clinic", 2*time.Minute)
}

func TestTwoFriendsCannotFillTheTableOfFields(t *testing.T) {
	expectLetter(t, fillsTable.told(t, 1), "home", "clinic", 2*time.Minute)
}

func TestAHiddenNodeAnswersAndWritesFirst(t *testing.T) {
	long.Test(t)
	for name, l := range map[string]lie{"fills": fillsTable, "some": makesUpLandmarks(200), "most": makesUpLandmarks(field.MaxLandmarks / 2)} {
		for seed, ends := range [][2]identity.Name{{"home", "clinic"}, {"clinic", "home"}, {"clinic", "d"}} {
			t.Run(fmt.Sprint(name, ends), func(t *testing.T) {
				net := l.told(t, uint64(seed+2))
				expectReceipt(t, net, ends[0], ends[1], 4*time.Minute)
				net.Run(relay.TrailLife)
				expectReceipt(t, net, ends[0], ends[1], 4*time.Minute)
			})
		}
	}
}

func TestMailGetsPastARelayThatPassesOnNothing(t *testing.T) {
	for name, known := range map[string]bool{"between correspondents": true, "a first letter": false} {
		t.Run(name, func(t *testing.T) {
			net, err := sim.New(append(chains(2*time.Millisecond, "home a b c d bad e f g h clinic"), chains(30*time.Millisecond, "d x y e")...), sim.Options{Seed: 1})
			if err != nil {
				t.Fatal(err)
			}
			if !known {
				net.Kill("clinic")
			}
			if net.Run(time.Minute); known {
				expectLetter(t, net, "home", "clinic", 30*time.Second)
				net.Run(time.Minute)
			}
			if tamper(net, "bad", (*relay.Relay).SwallowAll); !known {
				net.Start("clinic")
			}
			net.Run(time.Minute)
			for i := range 6 {
				began, had := net.Now(), len(net.Outcomes("home"))
				net.Send("home", mail.Offer{To: "clinic", Body: make([]byte, 10+i%2*8000)})
				if !net.RunUntil(time.Minute, func() bool { return len(net.Outcomes("home")) > had }) || len(net.Inbox("clinic")) != had+1 {
					t.Fatalf("letter %d has not been delivered", i)
				}
				t.Logf("letter %d took %v", i, net.Now()-began)
				net.Run(time.Second)
			}
		})
	}
}

// The liar says that the way can carry nothing.
func TestAForgedNoticeHasNoOfferRefused(t *testing.T) {
	net := coast(t, 5*time.Millisecond, "n1 liar")
	net.Settle(sim.SettleLimit)
	expectLetter(t, net, "n0", "n30", 30*time.Second)
	tamper(net, "liar", func(r *relay.Relay, now time.Duration) {
		full := append(wire.AppendMillis(wire.AppendID(nil, village(30).ID()), 8*time.Second), field.MostLimit<<4)
		r.Send(now, &relay.Packet{Kind: relay.Notice, To: relay.Address{ID: village(0).ID()}, Payload: full})
	})
	net.Run(time.Second)
	var answers []*sim.Answer
	for range 20 {
		answers = append(answers, net.Send("n0", mail.Offer{To: "n30", Body: make([]byte, 2000)}))
	}
	net.Run(5 * time.Second)
	for i, a := range answers {
		if a.Err != nil {
			t.Fatalf("offer %d: %v", i, a.Err)
		}
	}
}
