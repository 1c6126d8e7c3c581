package node_test

import (
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
)

// arrive waits until each of those nodes has read that many messages.
func arrive(t *testing.T, net *sim.Network, within time.Duration, count int, names ...identity.Name) {
	t.Helper()
	began := net.Now()
	for _, name := range names {
		if !net.RunUntil(began+within-net.Now(), func() bool { return len(net.Inbox(name)) >= count }) {
			t.Fatalf("%s has read %d of %d messages after %s", name, len(net.Inbox(name)), count, within)
		}
	}
}

func stayedUp(t *testing.T, net *sim.Network) {
	t.Helper()
	if deaths := net.FalseLinkDeaths(); deaths > 0 {
		t.Errorf("links were given up %d times", deaths)
	}
}

func TestLeafAtTwoKilobitsCarriesItsMail(t *testing.T) {
	slow := radio.Conditions{Delay: 50 * ms, KbitPerS: 2}
	deep := slow
	deep.Buffer = time.Minute
	for name, c := range map[string]struct {
		first, then radio.Conditions
		told        bool
	}{
		"no rate is set":                    {slow, slow, false},
		"its rate is set":                   {slow, slow, true},
		"it has a deep queue":               {deep, deep, false},
		"it was fast, with the same delays": {radio.Conditions{Delay: 282 * ms, KbitPerS: 100_000}, slow, false},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				net := settled(t, seed, append(line(12), sim.Link{A: "n0", B: "leaf", Conditions: c.first, UnknownRate: !c.told})...)
				net.Run(time.Duration(seed) * time.Minute)
				net.Change("n0", "leaf", func(conditions *radio.Conditions) { *conditions = c.then })
				for round := range 3 {
					net.Send("n11", offer("leaf", 30))
					net.Send("leaf", offer("n11", 30))
					arrive(t, net, 30*time.Second, round+1, "leaf", "n11")
					net.Run(time.Duration(seed) * 5 * time.Second)
				}
				stayedUp(t, net)
			}
		})
	}
}

func TestLinkThatDropsLongPacketsCarriesAllMail(t *testing.T) {
	for seed, c := range []radio.Conditions{
		{Narrow: 576, Delay: 10 * ms, KbitPerS: 1000},
		{Narrow: 576, Delay: 300 * ms, KbitPerS: 64},
		{Narrow: 576, Delay: 1 * ms, KbitPerS: 20000, Loss: 0.05},
		{Narrow: 1000, Delay: 10 * ms, KbitPerS: 1000},
		{Narrow: 1100, Delay: 20 * ms, KbitPerS: 250, Loss: 0.02},
	} {
		for _, atFirst := range []int{c.Narrow, 0} {
			narrow := sim.Link{A: "relay", B: "clinic", Conditions: c, UnknownRate: seed%2 == 0}
			narrow.Narrow = atFirst
			net := settled(t, uint64(seed), cable("big", "relay", 2*ms, 20000), cable("small", "relay", 2*ms, 20000), narrow)
			deliverSize(t, net, "big", "clinic", 20_000, 30*time.Second)
			net.Change("relay", "clinic", func(conditions *radio.Conditions) { conditions.Narrow = c.Narrow })
			for round := range 8 {
				net.Send("big", offer("clinic", 20_000))
				net.Send("small", offer("clinic", 10))
				arrive(t, net, 30*time.Second, 2*round+3, "clinic")
				net.Run(10 * time.Second)
			}
			stayedUp(t, net)
			if trouble := friendStatus(t, net, "relay", "clinic").Trouble; c.Loss == 0 && !strings.Contains(trouble, "in parts") {
				t.Errorf("%+v: the status says %q", c, trouble)
			}
		}
	}
}

func TestManyFriendsBehindOneSlowUplinkStayUp(t *testing.T) {
	for name, c := range map[string]struct {
		friends  int
		kbitPerS float64
		buffer   time.Duration
		told     bool
	}{
		"12 at 64 kbit/s":         {12, 64, 10 * time.Second, false},
		"40 at 256 kbit/s":        {40, 256, 30 * time.Second, false},
		"each told the same rate": {30, 128, 20 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			var links []sim.Link
			var friends []identity.Name
			for i := range c.friends {
				l := cable("hub", nth(i), time.Duration(10+i)*ms, 20000)
				if l.UnknownRate = !c.told; c.told {
					l.KbitPerS = c.kbitPerS
				}
				links, friends = append(links, l), append(friends, nth(i))
			}
			net, err := sim.New(links, sim.Options{Seed: 1})
			if err != nil {
				t.Fatal(err)
			}
			net.ShareUplink("hub", c.kbitPerS, c.buffer)
			if _, ok := net.Settle(sim.SettleLimit); !ok {
				t.Fatal("the network did not settle")
			}
			// All write at once, and every body goes up the hub's uplink.
			for round, size := range []int{200, 4000, 1000} {
				for i, from := range friends {
					net.Send(from, offer(friends[(i+1+round)%c.friends], size))
				}
				arrive(t, net, time.Duration(1+size/1500)*30*time.Second, round+1, friends...)
				net.Run(30 * time.Second)
			}
			stayedUp(t, net)
		})
	}
}
