package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// strandedTown has senders around a ring of four gateways, from n100 on. Each has made its offers to the clinic while
// the bridges were cut, and those have just come back.
func strandedTown(t *testing.T, seed uint64, senders int, offers []mail.Offer, bridges ...sim.Link) *sim.Network {
	net, accepted := strand(t, seed, senders, offers, bridges...)
	if accepted != senders*len(offers) {
		t.Fatalf("%d of %d offers were accepted", accepted, senders*len(offers))
	}
	return net
}

// misledTown is a strandedTown whose senders have only known a fibre, which stays cut. So they accept more than the bridge carries.
func misledTown(t *testing.T, seed uint64, senders int, offers []mail.Offer, bridge sim.Link) *sim.Network {
	fibre := cable(nth(102), eastern(nth(2)), 10*ms, 20000)
	net := strandedTown(t, seed, senders, offers, bridge, fibre)
	net.Cut(fibre.A, fibre.B)
	return net
}

func strand(t *testing.T, seed uint64, senders int, offers []mail.Offer, bridges ...sim.Link) (_ *sim.Network, accepted int) {
	links := append([]sim.Link{cable("east", "clinic", 2*ms, 20000)}, bridges...)
	for i := range 4 {
		links = append(links, cable(nth(100+i), nth(100+(i+1)%4), 2*ms, 1000), cable("east", eastern(nth(i)), 2*ms, 20000))
	}
	for i := range senders {
		links = append(links, cable(nth(i), nth(100+i%4), 2*ms, 1000))
	}
	net := settled(t, seed, links...)
	for _, b := range bridges {
		net.Cut(b.A, b.B)
	}
	net.Run(time.Minute)
	var answers []*sim.Answer
	for _, o := range offers {
		for i := range senders {
			answers = append(answers, net.Send(nth(i), o))
		}
		net.Run(time.Second)
	}
	net.Run(time.Minute)
	for _, b := range bridges {
		net.Restore(b.A, b.B)
	}
	return net, taken(answers)
}

func repeated(o mail.Offer, times int) (offers []mail.Offer) {
	for range times {
		offers = append(offers, o)
	}
	return offers
}

func expectInbox(t *testing.T, net *sim.Network, letters int, within time.Duration) {
	t.Helper()
	began := net.Now()
	if !net.RunUntil(within, func() bool { return len(net.Inbox("clinic")) == letters }) {
		t.Fatalf("%d of %d letters had arrived after %s", len(net.Inbox("clinic")), letters, within)
	}
	t.Logf("they took %s of %s", net.Now()-began, within)
}

// Many senders make a long queue, which prices move to and fro. A few keep a short one.
func TestABacklogKeepsTwinBridgesBusy(t *testing.T) {
	long.Test(t)
	const letters, size = 1600, 700
	const crossing = letters * (size + 200) * 8 * time.Second / 30_000
	for _, senders := range []int{40, 5} {
		t.Run(fmt.Sprint(senders, " senders"), func(t *testing.T) {
			threeSeeds(t, func(t *testing.T, seed uint64) {
				net := strandedTown(t, seed, senders, repeated(lasting(size), letters/senders),
					cable(nth(100), "east", 10*ms, 10), cable(nth(102), eastern(nth(0)), 120*ms, 20))
				expectInbox(t, net, letters, resumption+crossing*11/10)
			})
		})
	}
}

// Letters cross one after another, so the first piece of each waits a quarter of an hour at the bridge.
func TestPiecesThatWaitLongAtABridgeStillCount(t *testing.T) {
	long.Test(t)
	const senders, each, size = 60, 3, 16_000
	const crossing = senders * each * size * 8 * time.Second / 10_000
	net := strandedTown(t, 1, senders, repeated(lasting(size), each), cable(nth(100), "east", 10*ms, 10))
	expectInbox(t, net, senders*each, resumption+crossing*13/10)
}

// The pieces that wait at the bridge take over a minute to cross, though their letters have failed.
func TestLettersThatFailInABacklogAreSoonSettled(t *testing.T) {
	const senders, each = 40, 3
	large := offer("clinic", 16_000)
	large.Deadline = 5 * time.Minute
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net := misledTown(t, seed, senders, repeated(large, each), cable(nth(100), "east", 10*ms, 10))
		net.Run(large.Deadline - time.Minute + resumption)
		open := 0
		for i := range senders {
			status := net.Node(nth(i)).Status().Mail
			open += status.Pending + status.Unconfirmed
		}
		if open > 0 {
			t.Errorf("%d letters are still open", open)
		}
	})
}

func TestAQueueLeavesAThinBridgeWhenTheFibreIsBack(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		const senders, each = 40, 5
		fibre := cable(nth(102), eastern(nth(0)), 10*ms, 20000)
		net := strandedTown(t, seed, senders, repeated(lasting(700), each), cable(nth(100), "east", 10*ms, 10), fibre)
		net.Cut(fibre.A, fibre.B)
		net.Run(time.Minute)
		net.Restore(fibre.A, fibre.B)
		expectInbox(t, net, senders*each, 10*time.Second)
	})
}

func TestPiecesOfFailedLettersCrossNoMore(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		letter, bridge := offer("clinic", 16_000), cable(nth(100), eastern(nth(0)), 20*ms, 10)
		letter.Deadline = 3 * time.Minute
		net := misledTown(t, seed, 24, repeated(letter, 8), bridge)
		net.Run(2*time.Minute + resumption)
		before := net.Counters(bridge.A, bridge.B).OtherBytes
		net.Run(resumption)
		if crossed := net.Counters(bridge.A, bridge.B).OtherBytes - before; crossed > 8000 {
			t.Errorf("%d bytes crossed from 30 s after the last deadline", crossed)
		}
	})
}

func TestATownThatIsCutOffAcceptsNoMoreThanItsBridgeCarries(t *testing.T) {
	letter := offer("clinic", 16_000)
	letter.Deadline = 20 * time.Minute
	net, accepted := strand(t, 1, 24, repeated(letter, 8), cable(nth(100), eastern(nth(0)), 20*ms, 10))
	if net.Run(letter.Deadline); len(net.Inbox("clinic")) < accepted || accepted < 24 {
		t.Errorf("%d of %d have arrived", len(net.Inbox("clinic")), accepted)
	}
}

func TestATownThatHasOnlyKnownAFibreAcceptsNoMoreThanItsBridgeCarries(t *testing.T) {
	knownissue.Expect(t, "A town that is cut off can accept more than its bridge carries")
	letter, fibre := offer("clinic", 16_000), cable(nth(102), eastern(nth(2)), 10*ms, 20000)
	letter.Deadline = 20 * time.Minute
	net, accepted := strand(t, 1, 24, repeated(letter, 8), cable(nth(100), eastern(nth(0)), 20*ms, 10), fibre)
	net.Cut(fibre.A, fibre.B)
	if net.Run(letter.Deadline); len(net.Inbox("clinic")) < accepted {
		t.Errorf("%d of %d have arrived", len(net.Inbox("clinic")), accepted)
	}
}

// Ten photos at once, and 29 more among texts in the next 70 minutes. The town lies beyond a link of 10 kbit/s.
func TestAHomeCanWriteADaysMailToNamesThatAreOff(t *testing.T) {
	net := settled(t, 1, cable("home", "next-door", ms, 10_000), cable("next-door", "town", 20*ms, 10))
	net.Cut("next-door", "town")
	net.Run(time.Minute)
	var answers []*sim.Answer
	for i := range 300 {
		letter := mail.Offer{To: nth(i % 10), Body: make([]byte, 300)}
		if i < 10 || i%10 == 3 {
			letter.Body = make([]byte, 60_000)
		}
		answers = append(answers, net.Send("home", letter))
		net.Run(time.Duration(i/10) * time.Second)
	}
	if net.Run(resumption); taken(answers) < len(answers) {
		t.Errorf("%d of %d offers were accepted", taken(answers), len(answers))
	}
}

func TestNamesThatAreOffShareTheirSendersPartOfAThinLink(t *testing.T) {
	net := settled(t, 1, cable("home", "next-door", ms, 10_000), cable("next-door", "town", 20*ms, 10))
	net.Cut("next-door", "town")
	net.Run(time.Minute)
	var answers []*sim.Answer
	for i := range 100 {
		answers = append(answers, net.Send("home", mail.Offer{To: nth(i), Body: make([]byte, 60_000), Deadline: time.Hour}))
		net.Run(time.Second)
	}
	text, near := net.Send("home", offer(nth(100), 300)), net.Send("home", offer("next-door", 60_000))
	if net.Run(resumption); taken(answers) == 0 || taken(answers) > 10 || taken([]*sim.Answer{text, near}) != 2 {
		t.Errorf("%d photos were accepted; a text got %+v, and a photo for a name that is on %+v", taken(answers), text, near)
	}
}

// The gate has told the senders to be patient, and then loses what it held.
func TestASenderWaitsForNoRadioOnceTheFibreIsBack(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		const senders = 20
		fibre := cable(nth(102), eastern(nth(0)), 10*ms, 20000)
		net := strandedTown(t, seed, senders, repeated(lasting(700), 2), cable(nth(101), "gate", 2*ms, 1000), cable("gate", "east", 10*ms, 3), fibre)
		net.Cut(fibre.A, fibre.B)
		net.Run(40 * time.Second)
		net.Kill("gate")
		net.Restore(fibre.A, fibre.B)
		expectInbox(t, net, 2*senders, 5*time.Second)
	})
}
