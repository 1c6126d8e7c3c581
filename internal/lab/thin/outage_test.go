package thin

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// A hill has a mast, which is the only friend of each of some homes on its channel.
type hill struct {
	*village
	mast  identity.Name
	homes []identity.Name
	radio node.Endpoint
	noise *rand.ChaCha8
}

func newHill(t *testing.T, seed, homes int, kbitPerS float64) *hill {
	m := scenario.NewMedium("air", scenario.KISS, kbitPerS)
	s := newSetup(1 + homes)
	var links []int
	for i := range homes {
		links, s.Links = append(links, i), append(s.Links, scenario.Link{A: 0, B: i + 1, Delay: time.Millisecond, KbitPerS: int(kbitPerS + 1)})
	}
	s.Share(m, links)
	net, err := sim.FromScenario(s.Scenario, sim.Options{Seed: uint64(seed), Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	net.Run(15 * time.Minute)
	names := net.Names()
	return &hill{&village{net, names[0], seed}, names[0], names[1:], radio.Address(&s.Media[0], m.Label), rand.NewChaCha8([32]byte{byte(seed)})}
}

// runAmidNoise has each node that is named hear 30 random bytes every 3 s. It returns how long it ran until done.
func (h *hill) runAmidNoise(limit time.Duration, done func() bool, names ...identity.Name) time.Duration {
	began := h.Now()
	for h.Now() < began+limit && !h.RunUntil(3*time.Second, done) {
		for _, name := range names {
			frame := make([]byte, 30)
			h.noise.Read(frame)
			h.Do(name, func(n *node.Node, now time.Duration) { n.Receive(now, 0, h.radio, frame) })
		}
	}
	return h.Now() - began
}

// runChatting has all homes but the first write to the mast every 20 s.
func (h *hill) runChatting(limit time.Duration, done func() bool) time.Duration {
	began := h.Now()
	for h.Now() < began+limit {
		for _, home := range h.homes[1:] {
			h.write(home, h.mast, 16)
		}
		if h.RunUntil(20*time.Second, done) {
			break
		}
	}
	return h.Now() - began
}

func forGood() bool { return false }

func TestNoiseDoesNotKeepARadioLinkDown(t *testing.T) {
	for seed := range 6 {
		h := newHill(t, seed, 1, 5.5)
		home := h.homes[0]
		h.Cut(home, h.mast)
		h.runAmidNoise(15*time.Minute, forGood, home, h.mast)
		h.write(home, h.mast, 12)
		h.runAmidNoise(time.Duration(45+7*seed)*time.Second, forGood, home, h.mast)
		h.Restore(home, h.mast)
		if took := h.runAmidNoise(10*time.Minute, func() bool { return len(h.Inbox(h.mast)) > 0 }, home, h.mast); took > 30*time.Second {
			t.Errorf("seed %d: the letter took %s", seed, took)
		}
		if bad := h.Node(home).Status().BadPackets; bad > 0 {
			t.Errorf("seed %d: %d frames count as bad packets", seed, bad)
		}
	}
}

func TestAnOfferIsAnsweredThoughTheOnlyFriendFadesOnABusyChannel(t *testing.T) {
	for seed := range 4 {
		h := newHill(t, seed, 6, 5.5)
		h.runChatting(2*time.Minute, forGood)
		h.Cut(h.homes[0], h.mast)
		a := h.Send(h.homes[0], mail.Offer{To: h.mast, Body: []byte("need insulin"), Deadline: time.Hour})
		if took := h.runChatting(10*time.Minute, func() bool { return a.Done }); took > 31*time.Second || a.Err != nil || a.Copies != 1 {
			t.Errorf("seed %d: after %s the answer is %+v", seed, took, a)
		}
	}
}

func TestAStartAmidNoiseWithEveryFriendOffEndsInThirtySeconds(t *testing.T) {
	for seed, kbitPerS := range []float64{1.2, 5.5, 9.6} {
		h := newHill(t, seed, 4+4*seed, kbitPerS)
		for _, name := range h.Names() {
			h.Kill(name)
		}
		h.Start(h.mast)
		if took := h.runAmidNoise(10*time.Minute, func() bool { return h.closed() == nil }, h.mast); took > 30*time.Second {
			t.Errorf("at %v kbit/s it took %s", kbitPerS, took)
		}
	}
}

func TestAStartEndsSoonAfterTheLastStationHasGoneOff(t *testing.T) {
	for seed := range 4 {
		v := newVillage(t, seed)
		v.runBusy(time.Minute, (*village).crowd)
		v.Kill(v.home)
		v.Start(v.home)
		v.Run(time.Second)
		for i := range villagers - 1 {
			v.Kill(v.friend(i))
		}
		if !v.RunUntil(30*time.Second, func() bool { return v.closed() == nil }) {
			t.Errorf("seed %d: %v", seed, v.closed())
		}
	}
}

// The other homes keep the channel two thirds busy, so the link and the letter's copies wait their turns.
func TestMailResumesSoonAfterAFadeOnABusyChannel(t *testing.T) {
	const seeds = 12
	var took time.Duration
	for seed := range seeds {
		h := newHill(t, seed, 6, 5.5)
		home := h.homes[0]
		h.runChatting(2*time.Minute, forGood)
		h.Cut(home, h.mast)
		h.write(home, h.mast, 12)
		h.runChatting(time.Duration(1+seed)*time.Minute, forGood)
		h.Restore(home, h.mast)
		took += h.runChatting(20*time.Minute, func() bool {
			return slices.ContainsFunc(h.Inbox(h.mast), func(m sim.Received) bool { return m.From == home })
		})
	}
	if took > seeds*40*time.Second {
		t.Errorf("it took %s on average", took/seeds)
	}
}

func TestAChannelDoesNotFallSilentWhileAFileWaits(t *testing.T) {
	body := make([]byte, 15_000)
	rand.NewChaCha8([32]byte{}).Read(body)
	for seed := range 12 {
		net := street{nodes: 5, kbitPerS: 2.4, ring: true}.simulate(t, seed)
		names := net.Names()
		net.Run(20 * time.Minute)
		net.Send(names[0], mail.Offer{To: names[2], Body: body, Deadline: time.Hour})
		net.Run(time.Duration(150+10*seed) * time.Second)
		net.Kill(names[1])
		net.Start(names[1])
		for heardAt := net.Now(); len(net.Inbox(names[2])) == 0; {
			busy := net.Air().Busy
			if net.Run(5 * time.Second); net.Air().Busy > busy+time.Second {
				heardAt = net.Now()
			} else if net.Now() > heardAt+time.Minute {
				t.Errorf("seed %d: the channel has been silent since %s", seed, heardAt)
				break
			}
		}
	}
}

// The modems are like direwolf's, and each frame takes about a second. Each text needs a link of its own.
func TestEightFriendsThatAllWriteAsTheyStartSoonHaveTheirLinks(t *testing.T) {
	const seeds, nodes = 8, 8
	late := 0
	for seed := range seeds {
		net := street{nodes: nodes, kbitPerS: 9.6, tnc: true}.simulate(t, seed)
		for i, name := range net.Names() {
			net.Send(name, mail.Offer{To: net.Names()[(i+3)%nodes], Body: []byte("all is well"), Deadline: time.Hour})
		}
		net.Run(270 * time.Second)
		for _, name := range net.Names() {
			late += 1 - len(net.Inbox(name))
		}
	}
	if late > seeds*nodes/20 {
		t.Errorf("%d of %d texts took over 270 s", late, seeds*nodes)
	}
}

func TestACatchUpDoesNotSpendItsFriendsAirtimeOnProbes(t *testing.T) {
	for seed, loss := range []float64{0, 0.1} {
		net := street{nodes: 2, kbitPerS: 9.6, airtime: 10, tnc: true, loss: loss}.simulate(t, seed)
		friend, home := net.Names()[0], net.Names()[1]
		net.Run(time.Hour)
		net.IgnoreInbox(home, true)
		for i := range 3 {
			body := make([]byte, 7000)
			rand.NewChaCha8([32]byte{byte(i)}).Read(body)
			net.Send(friend, mail.Offer{To: home, Body: body, Deadline: 24 * time.Hour})
			net.Run(2 * time.Hour)
		}
		net.Kill(home)
		net.Wipe(home)
		net.Start(home)
		if net.Run(45 * time.Minute); !net.Node(home).Status().Mail.CaughtUp {
			t.Errorf("with a loss of %v, it has not caught up on 21 kB", loss)
		}
	}
}
