package thin

import (
	"math/rand/v2"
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
