package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
)

func cold(t *testing.T, seed uint64, links ...sim.Link) *sim.Network {
	t.Helper()
	net, err := sim.New(links, sim.Options{Seed: seed, Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	return net
}

// spokes joins a hub to its friends by links whose rate nobody knows.
func spokes(count int) (links []sim.Link, friends []identity.Name) {
	for i := range count {
		l := cable("hub", nth(i), 10*ms, 20_000)
		l.UnknownRate = true
		links, friends = append(links, l), append(friends, nth(i))
	}
	return links, friends
}

func eachWritesToTheNext(net *sim.Network, names []identity.Name, size int) {
	for i, from := range names {
		net.Send(from, offer(names[(i+1)%len(names)], size))
	}
}

func TestAFirstLetterCrossesARoundTripOfTwelveSecondsInTime(t *testing.T) {
	knownissue.Expect(t, "Mail is late over a link whose round trip takes seconds")
	net := cold(t, 1, cable("home", "mast", ms, 1000), cable("mast", "tower", 6*time.Second, 1000), cable("tower", "clinic", ms, 1000))
	net.Run(time.Second)
	deliver(t, net, "home", "clinic", 30*time.Second)
}

func TestFirstLettersCrossASharedChannelOfFourKilobitsInTime(t *testing.T) {
	knownissue.Expect(t, "Mail is late when many links share one slow channel")
	for seed := range uint64(4) {
		links, leaves := spokes(4)
		net := cold(t, seed, links...)
		net.ShareChannel(4, 100*ms)
		net.Settle(sim.SettleLimit)
		eachWritesToTheNext(net, leaves, 60)
		arrive(t, net, 30*time.Second, 1, leaves...)
	}
}

func TestFortyFriendsBehindOneSlowUplinkHaveMailSoonAfterTheirStart(t *testing.T) {
	for seed := range uint64(3) {
		links, friends := spokes(40)
		net := cold(t, seed, links...)
		net.ShareUplink("hub", 128, 30*time.Second)
		net.Run(time.Second)
		eachWritesToTheNext(net, friends, 200)
		arrive(t, net, 30*time.Second, 1, friends...)
	}
}

func deliverAsARadioFallsBack(t *testing.T, seed uint64, link sim.Link, kbitPerS float64) {
	t.Helper()
	net := settled(t, seed, link)
	net.Change("farm", "clinic", func(c *radio.Conditions) { c.KbitPerS, c.Buffer = kbitPerS, 27*time.Second })
	deliverSize(t, net, "farm", "clinic", 1000, 30*time.Second)
}

func TestMailFlowsSoonAfterABusyRadioFallsBack(t *testing.T) {
	for seed := range uint64(8) {
		link := cable("farm", "clinic", time.Duration(2+3*seed)*ms, 250)
		link.UnknownRate = seed%2 == 0
		deliverAsARadioFallsBack(t, seed, link, 4)
	}
}

// The letter crosses after its sender's copy, which alone takes 9 to 11 s.
func TestMailFlowsSoonAfterABusyRadioFallsBackToTwoKilobits(t *testing.T) {
	for _, kbitPerS := range []float64{2.4, 2} {
		for seed := range uint64(4) {
			deliverAsARadioFallsBack(t, seed, cable("farm", "clinic", 5*ms, 1000), kbitPerS)
		}
	}
}

// Both ends must first find the rate.
func deliverAcrossALongLinkOfUnknownRate(t *testing.T, within time.Duration) {
	for seed := range uint64(8) {
		link := cable("farm", "clinic", 234*ms, 128)
		link.UnknownRate = true
		net := settled(t, seed, link)
		net.Kill("clinic")
		net.Send("farm", offer("clinic", 64<<10))
		net.Run(31 * time.Second)
		net.Start("clinic")
		arrive(t, net, within, 1, "clinic")
	}
}

func TestALargeLetterIsOnTimeAcrossALongLinkOfUnknownRate(t *testing.T) {
	deliverAcrossALongLinkOfUnknownRate(t, 26500*ms)
}

func TestALargeLetterKeepsTheThirtySecondsAcrossALongLinkOfUnknownRate(t *testing.T) {
	deliverAcrossALongLinkOfUnknownRate(t, 30*time.Second)
}

func TestShortMailIsOnTimeAtANodeThatSendsALargeLetter(t *testing.T) {
	net := settled(t, 1, cable("farm", "clinic", 20*ms, 10))
	net.Send("farm", offer("clinic", 60_000))
	deliver(t, net, "clinic", "farm", 30*time.Second)
}

func TestShortMailKeepsArrivingAtANodeThatNeverStopsSendingLargeLetters(t *testing.T) {
	for _, unknown := range []bool{false, true} {
		link := cable("farm", "clinic", 20*ms, 10)
		link.UnknownRate = unknown
		net := settled(t, 1, link)
		large := net.Send("farm", offer("clinic", 60_000))
		for sent := 1; sent <= 20; sent++ {
			net.Send("clinic", offer("farm", 150))
			for began := net.Now(); len(net.Inbox("farm")) < sent || net.Now() < began+time.Minute; net.Run(time.Second) {
				if large.Done {
					large = net.Send("farm", offer("clinic", 60_000))
				}
				if len(net.Inbox("farm")) < sent && net.Now() > began+resumption {
					t.Fatalf("short letter %d has not arrived after 30 s (unknown rate: %v)", sent, unknown)
				}
			}
		}
		if n := len(net.Inbox("clinic")); n < 5 {
			t.Errorf("only %d large letters arrived meanwhile (unknown rate: %v)", n, unknown)
		}
	}
}
