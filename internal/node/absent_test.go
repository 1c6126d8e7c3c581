package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

const clinicKbitPerS = 128

// radioClinic has a clinic on a radio at one corner of a grid of 36, and homes on the other nodes.
func radioClinic(t *testing.T, seed uint64, homes []identity.Name) *sim.Network {
	links := append(grid(6), cable("clinic", "n0", 3*ms, clinicKbitPerS))
	for i, home := range homes {
		links = append(links, cable(home, nth(1+i%35), 3*ms, 1000))
	}
	return settled(t, seed, links...)
}

func numbered(kind string, count int) (names []identity.Name) {
	for i := range count {
		names = append(names, identity.Name(fmt.Sprint(kind, i)))
	}
	return names
}

func alertFromClinic(t testing.TB, net *sim.Network, id string, size int, names []identity.Name) {
	net.Do("clinic", func(n *node.Node, now time.Duration) {
		n.StartAlert(now, mail.Alert{ID: id, Key: id, Body: make([]byte, size), Deadline: 24 * time.Hour, Names: names}, func(_ mail.AlertState, err error) {
			if err != nil {
				t.Error(err)
			}
		})
	})
}

// expectSpareRadio runs for a minute.
func expectSpareRadio(t *testing.T, net *sim.Network) {
	t.Helper()
	carried := func() uint64 {
		out, in := net.Counters("clinic", "n0"), net.Counters("n0", "clinic")
		return out.ControlBytes + out.OtherBytes + in.ControlBytes + in.OtherBytes
	}
	before := carried()
	net.Run(time.Minute)
	use := float64(carried()-before) * 8 / 1000 / 60 / clinicKbitPerS
	if use > 0.4 {
		t.Errorf("names that are off take %.2f of the radio", use)
	}
}

func expectLetters(t *testing.T, net *sim.Network, names []identity.Name, letters int, within time.Duration) {
	t.Helper()
	lacks := func(name identity.Name) bool { return len(net.Inbox(name)) < letters }
	if !net.RunUntil(within, func() bool { return !slices.ContainsFunc(names, lacks) }) {
		t.Fatalf("%s has not got letter %d within %s", names[slices.IndexFunc(names, lacks)], letters, within)
	}
}

func TestAnAlertToNamesThatAreOffHoldsUpNoOtherMail(t *testing.T) {
	long.Test(t)
	threeSeeds(t, func(t *testing.T, seed uint64) {
		homes := numbered("home", 8)
		net := radioClinic(t, seed, homes)
		for _, home := range homes {
			net.Kill(home)
		}
		net.Run(time.Minute)
		alertFromClinic(t, net, "storm", 20, slices.Concat(homes[:4], numbered("off", 10_000), homes[4:], []identity.Name{"n35"}))
		for i := range 5 {
			net.Run(10 * time.Second)
			deliver(t, net, "clinic", nth(20+i), 30*time.Second)
		}
		expectLetters(t, net, []identity.Name{"n35"}, 1, 5*time.Minute)
		net.Kill("clinic")
		net.Start("clinic")
		for i := range 5 {
			net.Run(4 * time.Second)
			deliver(t, net, "clinic", nth(25+i), 10*time.Second)
		}
		expectSpareRadio(t, net)
		for _, home := range homes {
			net.Start(home)
		}
		expectLetters(t, net, homes, 1, 30*time.Second)
	})
}

// One round of polls takes over a minute of this radio's share.
func TestANameThatReturnsIsFoundAmongTensOfThousands(t *testing.T) {
	long.Test(t)
	homes := numbered("home", 8)
	links := append(grid(6), cable("clinic", "n0", 3*ms, 32))
	for _, home := range homes {
		links = append(links, cable(home, "n35", 3*ms, 1000))
	}
	net, err := sim.New(links, sim.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	for _, home := range homes {
		net.Kill(home)
	}
	net.Run(time.Minute)
	alertFromClinic(t, net, "storm", 20, slices.Concat(homes[:2], numbered("off", 30_000), homes[2:]))
	net.Run(20 * time.Minute)
	for _, home := range homes {
		net.Start(home)
	}
	expectLetters(t, net, homes, 1, 30*time.Second)
}

// returnAmongTensOfThousands has homes that have run before go away during such an alert.
func returnAmongTensOfThousands(t *testing.T, homes []identity.Name, links []sim.Link, leave, comeBack func(*sim.Network)) {
	net := settled(t, 1, slices.Concat(grid(6), links, []sim.Link{cable("clinic", "n0", 3*ms, 32)})...)
	net.Run(time.Minute)
	leave(net)
	net.Run(5 * time.Second)
	alertFromClinic(t, net, "storm", 20, slices.Concat(homes[:2], numbered("off", 30_000), homes[2:]))
	net.Run(8 * time.Minute)
	comeBack(net)
	expectLetters(t, net, homes, 1, 30*time.Second)
}

func TestAHomeThatHasRunBeforeIsFoundAmongTensOfThousands(t *testing.T) {
	long.Test(t)
	homes := numbered("home", 8)
	var links []sim.Link
	for _, home := range homes {
		links = append(links, cable(home, "n35", 3*ms, 1000))
	}
	each := func(do func(*sim.Network, identity.Name)) func(*sim.Network) {
		return func(net *sim.Network) {
			for _, home := range homes {
				do(net, home)
			}
		}
	}
	returnAmongTensOfThousands(t, homes, links, each((*sim.Network).Kill), each((*sim.Network).Start))
}

// The town has its own landmarks, whose pages come back in reach with no new line.
func TestATownThatWasCutOffIsFoundAmongTensOfThousands(t *testing.T) {
	long.Test(t)
	townReturnsAmongTensOfThousands(t, func(*sim.Network) {})
}

func townReturnsAmongTensOfThousands(t *testing.T, meanwhile func(*sim.Network)) {
	homes := numbered("home", 64)[56:]
	links := []sim.Link{cable("home0", "n35", 80*ms, 1000)}
	for _, l := range grid(8) {
		links = append(links, cable("home"+l.A[1:], "home"+l.B[1:], 3*ms, 1000))
	}
	returnAmongTensOfThousands(t, homes, links,
		func(net *sim.Network) { net.Cut("home0", "n35") }, func(net *sim.Network) { net.Restore("home0", "n35"); meanwhile(net) })
}

// The clinic has missed the home's arrival, and a round of polls takes minutes of its radio.
func TestAHomeThatReturnsWhileItsSenderIsOffIsFoundAmongTensOfThousands(t *testing.T) {
	townReturnsAmongTensOfThousands(t, func(net *sim.Network) {
		net.Kill("clinic")
		net.Run(time.Minute)
		net.Start("clinic")
	})
}

// alertBehindTensOfThousands has a second alert go to homes that have been up all along, and to so many more that are off.
func alertBehindTensOfThousands(t *testing.T, off int) {
	net := settled(t, 1, append(grid(6), cable("clinic", "n0", 3*ms, 32))...)
	net.Run(time.Minute)
	alertFromClinic(t, net, "storm", 20, numbered("off", 30_000))
	net.Run(8 * time.Minute)
	homes := numbered("n", 36)[28:]
	alertFromClinic(t, net, "evacuate", 20, slices.Concat(homes, numbered("gone", off)))
	expectLetters(t, net, homes, 1, 30*time.Second)
}

func TestAShortAlertDoesNotWaitForTheNamesOfALongOne(t *testing.T) {
	long.Test(t)
	t.Parallel()
	alertBehindTensOfThousands(t, 0)
	alertBehindTensOfThousands(t, 8)
}

func TestAnAlertPushesNoEarlierLettersLookUpBack(t *testing.T) {
	long.Test(t)
	t.Parallel()
	net := settled(t, 1, append(grid(6), cable("clinic", "n0", 3*ms, 32))...)
	net.Run(time.Minute)
	alertFromClinic(t, net, "storm", 20, numbered("off", 30_000))
	net.Run(8 * time.Minute)
	alertFromClinic(t, net, "north", 20, numbered("north", 250))
	net.Run(15 * time.Second)
	homes := numbered("n", 36)[28:]
	for _, home := range homes {
		net.Send("clinic", offer(home, 20))
	}
	net.Run(100 * ms)
	alertFromClinic(t, net, "south", 20, numbered("south", 250))
	expectLetters(t, net, homes, 1, 30*time.Second)
}

func TestALongAlertDoesNotWaitForTheNamesOfAnother(t *testing.T) {
	alertBehindTensOfThousands(t, 100)
}

func TestMailForKnownNamesThatGoOffLeavesTheRadioFree(t *testing.T) {
	long.Test(t)
	threeSeeds(t, func(t *testing.T, seed uint64) {
		homes := numbered("home", 300)
		net := radioClinic(t, seed, homes)
		alertFromClinic(t, net, "hello", 20, homes)
		expectLetters(t, net, homes, 1, time.Minute)
		for _, home := range homes {
			net.Kill(home)
		}
		alertFromClinic(t, net, "storm", 200, homes)
		for i := range 6 {
			net.Run(10 * time.Second)
			deliver(t, net, "clinic", nth(20+i), 30*time.Second)
		}
		expectSpareRadio(t, net)
		for _, home := range homes[:30] {
			net.Start(home)
		}
		expectLetters(t, net, homes[:30], 2, 30*time.Second)
	})
}

// The radio's load comes and goes while most of the homes stand in line.
func TestHomesThatAllReturnAtOnceHoldUpNoOtherMail(t *testing.T) {
	long.Test(t)
	t.Run("64 kbit", func(t *testing.T) { deliverAsHomesReturn(t, 1, 64) })
	t.Run("32 kbit", func(t *testing.T) { deliverAsHomesReturn(t, 3, 32) })
}

func deliverAsHomesReturn(t *testing.T, seed uint64, kbitPerS float64) {
	t.Parallel()
	const streets = 70
	homes, links := numbered("home", 2200), append(grid(6), cable("clinic", "n0", 3*ms, kbitPerS))
	for i, home := range homes {
		if links = append(links, cable(home, nth(100+i%streets), ms, 1000)); i < streets {
			links = append(links, cable(nth(100+i), nth(1+i%35), ms, 10_000))
		}
	}
	net := settled(t, seed, links...)
	alertFromClinic(t, net, "hello", 20, homes)
	expectLetters(t, net, homes, 1, 10*time.Minute)
	for _, home := range homes {
		net.Kill(home)
	}
	alertFromClinic(t, net, "storm", 200, homes)
	net.Run(3 * time.Minute)
	for _, home := range homes {
		net.Start(home)
	}
	for i := range 15 {
		net.Run(10 * time.Second)
		deliver(t, net, "clinic", nth(20+i), 30*time.Second)
	}
}

func TestANameThatReturnsAfterHoursIsFoundAmongManyThatDoNot(t *testing.T) {
	long.Test(t)
	homes := numbered("home", 4)
	links := append(line(4), cable("clinic", "n0", 3*ms, 1000))
	for _, home := range homes {
		links = append(links, cable("n3", home, ms, 1000))
	}
	net, err := sim.New(links, sim.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	for _, home := range homes {
		net.Kill(home)
	}
	net.Run(time.Minute)
	for _, name := range slices.Concat(homes, numbered("off", 200)) {
		net.Send("clinic", mail.Offer{To: name, Deadline: time.Minute})
		net.Run(100 * ms)
	}
	net.Run(80 * time.Minute)
	unconfirmed := func() int { return net.Node("clinic").Status().Mail.Unconfirmed }
	for _, home := range homes {
		net.Run(70 * time.Second)
		before := unconfirmed()
		net.Start(home)
		if !net.RunUntil(30*time.Second, func() bool { return unconfirmed() < before }) {
			t.Fatalf("the letter to %s is still unconfirmed", home)
		}
	}
}

// The flood is the sender's neighbours', and its thin link leads to neither name.
func TestACutOffNameIsNotJudgedByALinkThatLeadsElsewhere(t *testing.T) {
	long.Test(t)
	threeSeeds(t, func(t *testing.T, seed uint64) {
		links := append(grid(4), cable("n15", "quay", 5*ms, 250), cable("n3", "island", 50*ms, 1000))
		for i := range 12 {
			links = append(links, cable("quay", nth(100+i), 2*ms, 20000), cable("island", nth(200+i), 2*ms, 20000))
		}
		for rank := range uint64(3) { // its own landmarks
			links = append(links, cable("quay", ranked("quay", rank), 2*ms, 20000), cable("island", ranked("island", rank), 2*ms, 20000))
		}
		net := settled(t, seed, links...)
		deliver(t, net, "n0", nth(200), 5*time.Second)
		net.Cut("n3", "island")
		net.Run(time.Minute)
		var answers []*sim.Answer
		for second := range 50 {
			for i := 1; i < 15; i++ {
				net.Send(nth(i), offer(nth(100+i%12), 16_000))
			}
			if second >= 30 && second%5 == 0 {
				answers = append(answers, net.Send("n0", offer(nth(200), 60_000)), net.Send("n0", offer(nth(201+second%11), 60_000)))
			}
			net.Run(time.Second)
		}
		if far := net.Send("n0", offer(nth(100), 60_000)); !net.RunUntil(5*time.Second, func() bool { return far.Done }) || far.Err == nil {
			t.Error("the flooded way refuses nothing")
		}
		if taken(answers) != len(answers) {
			t.Errorf("%d of %d offers for cut-off names were accepted", taken(answers), len(answers))
		}
	})
}

// ranked returns a name whose rank is just over that many hundredths. The lowest ranks serve as landmarks.
func ranked(kind string, hundredths uint64) identity.Name {
	for i := 0; ; i++ {
		if name := identity.Name(fmt.Sprint(kind, i)); uint64(name.ID())*100>>48 == hundredths {
			return name
		}
	}
}

// The lighthouse has the lowest rank, and is as near to each town as the other town, going by voltages.
func TestASlowLandmarkOffThePathDelaysNoNewName(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		west := []identity.Name{ranked("west", 6), ranked("west", 8), ranked("west", 10), ranked("west", 90)}
		east := []identity.Name{ranked("east", 4), ranked("east", 12), ranked("east", 14), ranked("east", 90)}
		satellite, newcomer := ranked("satellite", 90), ranked("newcomer", 90)
		links := []sim.Link{cable(west[3], ranked("lighthouse", 2), 8*time.Second, 1000), cable(west[3], newcomer, ms, 1000)}
		for _, town := range [][]identity.Name{west, east} {
			links = append(links, cable(town[3], satellite, 300*ms, 1000))
			for i, a := range town {
				for _, b := range town[:i] {
					links = append(links, cable(a, b, ms, 1000))
				}
			}
		}
		net, err := sim.New(links, sim.Options{Seed: seed})
		if err != nil {
			t.Fatal(err)
		}
		net.Kill(newcomer)
		net.Run(2 * time.Minute)
		net.Start(newcomer)
		deliver(t, net, east[3], newcomer, 30*time.Second)
	})
}

func TestLettersForOneNameThatIsOffLeaveABridgeFree(t *testing.T) {
	long.Test(t)
	const homes, kbitPerS = 300, 64
	links := append(grid(4), cable("clinic", "n15", ms, 1000), cable("n0", "quay", 20*ms, kbitPerS))
	for i, home := range numbered("home", homes) {
		street := identity.Name(fmt.Sprint("street", i/30))
		if links = append(links, cable(home, street, ms, 10_000)); i%30 == 0 {
			links = append(links, cable(street, "quay", ms, 10_000))
		}
	}
	net := settled(t, 1, links...)
	everyoneWrites := func() {
		for _, home := range numbered("home", homes) {
			net.Send(home, lasting(40))
			net.Run(100 * ms)
		}
	}
	everyoneWrites()
	expectLetters(t, net, []identity.Name{"clinic"}, homes, 30*time.Second)
	net.Kill("clinic")
	everyoneWrites()
	net.Run(time.Minute)
	before := net.Counters("quay", "n0").OtherBytes
	deliverSize(t, net, "street0", "n10", 5000, 10*time.Second)
	net.Run(2 * time.Minute)
	if use := float64(net.Counters("quay", "n0").OtherBytes-before) * 8 / 1000 / 120 / kbitPerS; use > 0.3 {
		t.Errorf("the letters take %.2f of the bridge", use)
	}
	net.Start("clinic")
	expectLetters(t, net, []identity.Name{"clinic"}, 2*homes, 30*time.Second)
}
