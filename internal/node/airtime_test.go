package node_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

// rationed starts a mast, n0, and its friends on one channel with a limit on airtime.
func rationed(t *testing.T, seed uint64, kbitPerS float64, percent, friends int) *sim.Network {
	channel := sim.Medium{Nodes: []identity.Name{nth(0)}, KbitPerS: kbitPerS, Queue: 64, Frame: 255, Airtime: percent}
	var links []sim.Link
	for i := range friends {
		channel.Nodes, links = append(channel.Nodes, nth(1+i)), append(links, cable(nth(0), nth(1+i), ms, 1000))
	}
	net, err := sim.New(links, sim.Options{Seed: seed, Workers: 1, Media: []sim.Medium{channel}})
	if err != nil {
		t.Fatal(err)
	}
	return net
}

func TestMailWaitsForAirtimeAndThenGoesOn(t *testing.T) {
	for _, c := range []struct {
		kbitPerS, loss          float64
		percent, bytes, senders int
		within                  time.Duration
	}{
		{9.6, 0, 1, 5700, 1, 4 * time.Minute},
		{9.6, 0, 1, 20_000, 1, 135 * time.Minute},
		{9.6, 0, 1, 9000, 2, 3 * time.Hour},
		{9.6, 0.1, 1, 9000, 1, 3 * time.Hour},
		{9.6, 0, 10, 64_000, 2, 30 * time.Minute},
		{1.2, 0, 10, 9000, 1, 30 * time.Minute},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(c, seed), func(t *testing.T) {
				net, body := rationed(t, seed, c.kbitPerS, c.percent, 1), make([]byte, c.bytes)
				rand.NewChaCha8([32]byte{}).Read(body)
				net.Change(nth(0), nth(1), func(w *radio.Conditions) { w.Loss = c.loss })
				net.Run(20 * time.Second)
				for i := range c.senders {
					net.Send(nth(i), mail.Offer{To: nth(1 - i), Body: body, Deadline: 24 * time.Hour})
				}
				if !net.RunUntil(c.within, func() bool {
					return len(net.Inbox(nth(0)))+len(net.Inbox(nth(1))) == c.senders && len(net.Outcomes(nth(0)))+len(net.Outcomes(nth(1))) == c.senders
				}) {
					t.Errorf("it has not arrived; the link is %+v", friendStatus(t, net, nth(0), nth(1)))
				}
			})
		}
	}
}

func TestAnAbsentFriendLeavesTheOthersTheirAirtime(t *testing.T) {
	for seed, absence := range []time.Duration{3 * time.Minute, 20 * time.Minute, 3 * time.Hour} {
		t.Run(absence.String(), func(t *testing.T) {
			net := rationed(t, uint64(seed), 9.6, 1, 2)
			deliverSize(t, net, nth(0), nth(1), 12, time.Minute)
			net.Run(10 * time.Second)
			net.Kill(nth(2))
			net.Run(absence)
			deliverSize(t, net, nth(0), nth(1), 12, 30*time.Second)
			net.Start(nth(2))
			deliverSize(t, net, nth(0), nth(2), 12, 15*time.Minute) // its catch-up may have to be saved up for
		})
	}
}

func TestAFriendsReturnLeavesTheOthersTheirAirtime(t *testing.T) {
	for seed := range uint64(4) {
		net := rationed(t, seed, 9.6, 1, 2)
		deliverSize(t, net, nth(0), nth(1), 12, time.Minute)
		net.Run(20 * time.Second)
		net.Kill(nth(2))
		net.Run(170 * time.Second)
		net.Start(nth(2))
		net.Run(time.Minute)
		deliverSize(t, net, nth(0), nth(1), 12, 30*time.Second)
	}
}

func TestARadioThatIsSlowToKeyUpDoesNotJamItself(t *testing.T) {
	for _, kbitPerS := range []float64{9.6, 64} {
		for seed, keyUp := range []time.Duration{0, 100 * ms, 300 * ms, 500 * ms, 800 * ms} {
			channel := sim.Medium{Nodes: []identity.Name{nth(0), nth(1)}, KbitPerS: kbitPerS, Queue: 1000, Frame: 255, KeyUp: keyUp}
			net, err := sim.New(line(2), sim.Options{Seed: uint64(seed), Workers: 1, Media: []sim.Medium{channel}})
			if err != nil {
				t.Fatal(err)
			}
			deliverSize(t, net, nth(0), nth(1), 12, time.Minute)
			deliverSize(t, net, nth(0), nth(1), 5000, 3*time.Minute)
			net.Run(5 * time.Minute)
			before := net.TotalCounters().Packets
			bytes := onAir(net, func() { net.Run(time.Hour) })
			idle := float64(bytes)*8/1000/kbitPerS + float64(net.TotalCounters().Packets-before)*keyUp.Seconds()
			if idle > 0.03*3600 {
				t.Errorf("at %v kbit/s and %v, an idle link sent for %.0f s in an hour", kbitPerS, keyUp, idle)
			}
		}
	}
}

func TestALeafWithOneAnchorLeavesItsRadioIdle(t *testing.T) {
	for leaves := 2; leaves <= 4; leaves++ {
		net := rationed(t, 1, 2.4, 0, leaves)
		net.Run(20 * time.Minute)
		if share := float64(onAir(net, func() { net.Run(time.Hour) })/leaves) / (300 * 3600); share > 0.015 {
			t.Errorf("each of %d idle links took %.1f%% of the channel", leaves, 100*share)
		}
	}
}

func TestARadioWithAirtimeInHandIsSoonBackAfterAFade(t *testing.T) {
	soonBackAfter(t, 6, 12*time.Second, 25*time.Second, 40*time.Second, 90*time.Second, 20*time.Minute)
}

func TestARadioWithUnderHalfOfItsAllowanceIsSoonBackAfterAFade(t *testing.T) {
	soonBackAfter(t, 13, 12*time.Second, 25*time.Second, 40*time.Second, 90*time.Second)
}

// soonBackAfter has so many texts use airtime before each fade.
func soonBackAfter(t *testing.T, texts int, fades ...time.Duration) {
	for seed, fade := range fades {
		t.Run(fade.String(), func(t *testing.T) {
			net := rationed(t, uint64(seed), 9.6, 1, 1)
			for i := range texts {
				deliverSize(t, net, nth(i%2), nth(1-i%2), 12, time.Minute)
			}
			net.Change(nth(0), nth(1), func(w *radio.Conditions) { w.Loss = 1 })
			net.Send(nth(0), mail.Offer{To: nth(1), Body: []byte("need insulin"), Deadline: time.Hour})
			before := len(net.Inbox(nth(1)))
			net.Run(fade)
			net.Change(nth(0), nth(1), func(w *radio.Conditions) { w.Loss = 0 })
			if !net.RunUntil(30*time.Second, func() bool { return len(net.Inbox(nth(1))) > before }) {
				t.Errorf("it has not arrived; the link is %+v", friendStatus(t, net, nth(0), nth(1)))
			}
		})
	}
}

// A start takes more than the allowance, so each copy for the friend waits for minutes.
func TestAFirstTextIsNotStoppedByItsOwnNotes(t *testing.T) {
	for _, wait := range []time.Duration{0, time.Second, 5 * time.Second, 20 * time.Second} {
		net := rationed(t, 0, 1.2, 1, 1)
		net.Run(wait)
		net.Send(nth(0), mail.Offer{To: nth(1), Body: []byte("need insulin"), Deadline: 24 * time.Hour})
		if !net.RunUntil(12*time.Hour, func() bool { return len(net.Inbox(nth(1))) > 0 }) {
			t.Errorf("one that was offered after %v has not arrived", wait)
		}
	}
}

func TestAFirstTextTakesLittleMoreThanItsAirtime(t *testing.T) {
	for _, kbitPerS := range []float64{1, 1.2} {
		net := rationed(t, 0, kbitPerS, 1, 1)
		net.Run(5 * time.Second)
		net.Send(nth(0), mail.Offer{To: nth(1), Body: []byte("need insulin"), Deadline: 24 * time.Hour})
		if !net.RunUntil(time.Hour, func() bool { return len(net.Inbox(nth(1))) > 0 }) {
			t.Errorf("at %v kbit/s it has not arrived", kbitPerS)
		}
	}
}

// bridged starts west and east, which a radio with an airtime of 1% joins between home and clinic, and further links.
func bridged(t *testing.T, seed uint64, more ...sim.Link) *sim.Network {
	channel := sim.Medium{Nodes: []identity.Name{"home", "clinic"}, KbitPerS: 9.6, Queue: 64, Frame: 255, Airtime: 1, OnlyBetween: true}
	links := append(more, cable("west", "home", 5*ms, 1000), cable("home", "clinic", ms, 1000), cable("clinic", "east", 5*ms, 1000))
	net, err := sim.New(links, sim.Options{Seed: seed, Workers: 1, Media: []sim.Medium{channel}})
	if err != nil {
		t.Fatal(err)
	}
	return net
}

// afterADetourByRadio has a letter use up the airtime while two wires with that delay are cut, and mends them.
func afterADetourByRadio(t *testing.T, seed uint64, delay time.Duration) *sim.Network {
	net, body := bridged(t, seed, cable("home", "hub", delay, 1000), cable("hub", "clinic", delay, 1000)), make([]byte, 10_000)
	rand.NewChaCha8([32]byte{}).Read(body)
	net.Run(time.Minute)
	net.Cut("home", "hub")
	net.Run(10 * time.Second)
	net.Send("west", mail.Offer{To: "east", Body: body, Deadline: time.Hour})
	net.Run(35 * time.Second)
	net.Restore("home", "hub")
	arrive(t, net, 30*time.Second, 1, "east")
	return net
}

func TestMailGoesRoundARadioWhoseAirtimeIsUsedUp(t *testing.T) {
	for _, delay := range []time.Duration{5 * ms, 100 * ms, 300 * ms, 400 * ms} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprint(delay, seed), func(t *testing.T) {
				net := afterADetourByRadio(t, seed, delay)
				if trouble := friendStatus(t, net, "home", "clinic").Trouble; !strings.Contains(trouble, "airtime") {
					t.Errorf("the radio's trouble is %q", trouble)
				}
				net.Run(10 * time.Second)
				net.Send("home", mail.Offer{To: "east", Body: []byte("need insulin"), Urgent: delay > 100*ms})
				arrive(t, net, 30*time.Second, 2, "east")
				deliver(t, net, "east", "west", 30*time.Second)
			})
		}
	}
}

func TestOffersAreTakenBesideAUsedUpRadioWithALongWayRound(t *testing.T) {
	net := afterADetourByRadio(t, 0, 400*ms)
	net.Run(30 * time.Second)
	deliver(t, net, "home", "east", 30*time.Second)
}

// The radio is still the best way, and still has the pieces that have gone round it.
func TestOffersAreTakenBesideAUsedUpRadioThatIsStillTheBestWay(t *testing.T) {
	knownissue.Expect(t, "Offers can be refused beside a radio whose airtime is used up")
	net := afterADetourByRadio(t, 0, 600*ms)
	net.Run(30 * time.Second)
	deliver(t, net, "home", "east", 30*time.Second)
}

func TestALetterCrossesASlowWayRoundAUsedUpRadioOnce(t *testing.T) {
	body := make([]byte, 12_000)
	rand.NewChaCha8([32]byte{}).Read(body)
	for _, kbitPerS := range []float64{2.4, 9.6} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(kbitPerS, seed), func(t *testing.T) {
				net := bridged(t, seed, cable("home", "hub", 5*ms, 1000), cable("hub", "clinic", 300*ms, kbitPerS))
				net.Run(2 * time.Minute)
				net.Send("west", mail.Offer{To: "east", Body: body, Deadline: time.Hour})
				arrive(t, net, 150*time.Second, 1, "east")
				net.Run(30 * time.Second)
				before := net.Counters("hub", "clinic").OtherBytes
				net.Run(2 * time.Minute)
				if sent := net.Counters("hub", "clinic").OtherBytes - before; sent > 3000 {
					t.Errorf("the slow link carried %d bytes after the letter had arrived", sent)
				}
			})
		}
	}
}

// Which pieces wait behind others for a scout hangs on the letter's length.
func TestEveryPieceBehindAUsedUpRadioGetsItsTurnToGoRound(t *testing.T) {
	for seed := range 60 {
		body := make([]byte, 11_000+37*seed)
		rand.NewChaCha8([32]byte{}).Read(body)
		t.Run(fmt.Sprint(len(body)), func(t *testing.T) {
			net := bridged(t, uint64(seed), cable("home", "hub", 5*ms, 1000), cable("hub", "clinic", 300*ms, 2.4))
			net.Run(time.Duration(10+seed%3*5) * time.Second)
			net.Send("west", mail.Offer{To: "east", Body: []byte("x"), Deadline: time.Hour})
			arrive(t, net, time.Minute, 1, "east")
			net.Send("west", mail.Offer{To: "east", Body: body, Deadline: time.Hour})
			arrive(t, net, 90*time.Second, 2, "east")
		})
	}
}
