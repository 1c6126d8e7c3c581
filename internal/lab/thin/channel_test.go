package thin

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// A street is friends on one radio channel.
type street struct {
	nodes          int
	kbitPerS, loss float64
	ideal, ring    bool
	airtime        int
	tnc            bool // the modems key up slowly, and then send all that they have
}

func (s street) setup() Setup {
	m := scenario.NewMedium("air", scenario.KISS, s.kbitPerS)
	if m.Airtime = cmp.Or(s.airtime, m.Airtime); s.ideal {
		m.KeyUp, m.Slot = 0, 0
	}
	if s.tnc {
		m.KeyUp, m.Slot, m.Burst, m.Frame = 400*time.Millisecond, 100*time.Millisecond, 7, 255
	}
	return Channel(m, s.nodes, s.ring, s.loss)
}

func (s street) play(t *testing.T, name string, seed uint64, span, patience time.Duration) Result {
	t.Helper()
	return mustPlay(t, name, s.setup(), Options{Seed: seed, Span: span, Patience: patience, Bytes: 200})
}

func (s street) simulate(t *testing.T, seed int) *sim.Network {
	t.Helper()
	net, err := sim.FromScenario(s.setup().Scenario, sim.Options{Seed: uint64(seed), Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	return net
}

func mustPlay(t *testing.T, name string, s Setup, o Options) Result {
	t.Helper()
	r, err := Play(name, s, o, func(log *Log) (Network, error) {
		return Simulate(s.Scenario, sim.Options{Seed: o.Seed, Workers: 1}, log)
	})
	if err != nil || r.Wrong > 0 || strings.Contains(r.Text, "never") || strings.Contains(r.Text, "not settled") {
		t.Errorf("%d nodes at %v kbit/s, seed %d, %s: %s; %d wrong; %v", len(s.Nodes), s.Media[0].KbitPerS, o.Seed, name, r.Text, r.Wrong, err)
	}
	return r
}

func TestAFirstTextSoonCrossesASharedChannel(t *testing.T) {
	for s, within := range map[street]time.Duration{
		{nodes: 8, kbitPerS: 5.5, ideal: true}:             30 * time.Second,
		{nodes: 8, kbitPerS: 5.5}:                          30 * time.Second,
		{nodes: 16, kbitPerS: 5.5}:                         time.Minute,
		{nodes: 8, kbitPerS: 1.2}:                          5 * time.Minute,
		{nodes: 8, kbitPerS: 5.5, loss: 0.25}:              15 * time.Minute,
		{nodes: 8, kbitPerS: 5.5, ring: true}:              15 * time.Minute,
		{nodes: 2, kbitPerS: 1.2, ideal: true, airtime: 1}: 10 * time.Minute,
	} {
		for seed := range uint64(3) {
			s.play(t, "start", seed, 0, within)
		}
	}
}

func TestARationedRadioPassesAFirstTextInTenMinutesDespiteCollisions(t *testing.T) {
	for seed := range uint64(12) {
		street{nodes: 2, kbitPerS: 1.2, airtime: 1}.play(t, "start", seed, 0, 10*time.Minute)
	}
}

func TestARationedRadioThatLosesFramesPassesAFirstTextInTenMinutes(t *testing.T) {
	knownissue.Expect(t, "A lossy radio of about 1 kbit/s with an airtime of 1% can need hours after a start")
	for seed := range uint64(12) {
		street{nodes: 2, kbitPerS: 1.2, airtime: 1, loss: 0.1}.play(t, "start", seed, 0, 10*time.Minute)
	}
}

func TestEightFriendsTakeTurnsAndSeldomCollide(t *testing.T) {
	const span = 10 * time.Minute
	for seed := range uint64(3) {
		r := street{nodes: 8, kbitPerS: 5.5}.play(t, "load-1", seed, span, 30*time.Minute)
		if r.Units < 15*span.Minutes() || r.Air.Collided > r.Air.All().Frames/20 {
			t.Errorf("seed %d: %s", seed, r.Text)
		}
	}
}

func TestIdleFriendsLeaveTheirChannelFree(t *testing.T) {
	const span = 20 * time.Minute
	for seed := range uint64(2) {
		if r := (street{nodes: 8, kbitPerS: 5.5, ideal: seed == 0}).play(t, "idle", seed, span, time.Minute); r.Air.Busy > span/50 {
			t.Errorf("seed %d: %s", seed, r.Text)
		}
	}
}

func TestOverloadDoesNotCollapseASharedChannel(t *testing.T) {
	long.Test(t)
	const span = 20 * time.Minute
	for s, aMinute := range map[street]float64{{nodes: 8, kbitPerS: 5.5, ideal: true}: 15, {nodes: 8, kbitPerS: 5.5}: 7, {nodes: 8, kbitPerS: 5.5, loss: 0.25}: 3} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(s, seed), func(t *testing.T) {
				t.Parallel()
				best, flooded := s.play(t, "load-4", seed, span, time.Hour), s.play(t, "overload", seed, span, time.Hour)
				if best.Units < aMinute*span.Minutes() || flooded.Units < 0.6*best.Units || !strings.Contains(flooded.Text, "refusals") {
					t.Errorf("%s; and %s", best.Text, flooded.Text)
				}
			})
		}
	}
}

func TestFramesShareAKeyUpWhereModemsAllowIt(t *testing.T) {
	const span = 20 * time.Minute
	if r := (street{nodes: 8, kbitPerS: 9.6, tnc: true}).play(t, "load-4", 1, span, time.Hour); r.Units < 6*span.Minutes() {
		t.Error(r.Text)
	}
}

func TestAFileCrossesASharedChannel(t *testing.T) {
	long.Test(t)
	street{nodes: 8, kbitPerS: 5.5}.play(t, "file", 1, 20*time.Minute, 30*time.Minute)
}
