package node_test

import (
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
)

// withVolunteer has announced no delegation. cape-3 has no friend but cape-2, and the office none in the set.
func withVolunteer(t *testing.T, seed uint64) (*sim.Network, identity.Delegation) {
	var links []sim.Link
	for _, ends := range [][2]identity.Name{{"office", "mast"}, {"mast", "hub"}, {"hub", "cape-1"}, {"hub", "cape-2"}, {"cape-1", "cape-2"}, {"cape-2", "cape-3"}} {
		links = append(links, cable(ends[0], ends[1], 5*ms, 10_000))
	}
	net, err := sim.New(links, sim.Options{Seed: seed, Volunteers: []identity.Prefix{"cape-"}})
	if err != nil {
		t.Fatal(err)
	}
	if _, ok := net.Settle(sim.SettleLimit); !ok {
		t.Fatal("the network did not settle")
	}
	return net, net.Delegation("cape-")
}

func TestAVolunteersHomesAreMembersUntilSheIsWithdrawnWithoutThem(t *testing.T) {
	for seed := range uint64(6) {
		net, cape := withVolunteer(t, seed)
		for _, home := range []identity.Name{"cape-1", "cape-3"} {
			deliver(t, net, "office", home, 5*time.Second)
			deliver(t, net, home, "office", 5*time.Second)
		}
		// cape-2 is off meanwhile, so it still relays for cape-3 as it comes back, and the office starts from its cache.
		net.Run(2 * time.Minute)
		net.Kill("cape-2")
		if err := net.Proclaim("mast", net.Undelegate(cape, "cape-3")...); err != nil {
			t.Fatal(err)
		}
		if net.Run(time.Second); seed%2 == 0 {
			net.Kill("office")
			net.Start("office")
		}
		atOffice, atHome := len(net.Inbox("office")), len(net.Inbox("cape-3"))
		net.Send("cape-3", offer("office", 100))
		net.Send("office", offer("cape-3", 100))
		net.Start("cape-2")
		if net.Run(time.Minute); len(net.Inbox("office")) > atOffice || len(net.Inbox("cape-3")) > atHome || len(net.Node("cape-2").Status().Friends) != 2 {
			t.Fatalf("seed %d: the unlisted home is still in", seed)
		}
		deliver(t, net, "office", "cape-1", 5*time.Second)
		deliver(t, net, "cape-2", "office", 5*time.Second)

		net.Proclaim("office", net.Undelegate(cape)...)
		if !net.RunUntil(time.Minute, func() bool { return len(net.Inbox("office")) == atOffice+2 && len(net.Inbox("cape-3")) > atHome }) {
			t.Fatalf("seed %d: a second withdrawal has not let it back in", seed)
		}
	}
}

func TestAHomeBehindLeftOutHomesIsToldOfTheWithdrawal(t *testing.T) {
	net, cape := withVolunteer(t, 1)
	says := func() string { return net.Node("cape-3").Status().Friends[0].Trouble }
	if err := net.Proclaim("mast", net.Undelegate(cape, "cape-1", "cape-2", "cape-3")...); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if net.Run(45 * time.Second); !strings.Contains(says(), "withdrawn") {
			t.Fatalf("it says %q", says())
		}
		net.Kill("cape-3")
		net.Start("cape-3")
	}
	net.Proclaim("office", net.Undelegate(cape)...)
	if deliver(t, net, "cape-3", "office", 5*time.Minute); says() != "" {
		t.Errorf("it says %q once it is back in", says())
	}
}

func TestANodeThatHasLostTheDelegationGetsItFromItsFriends(t *testing.T) {
	net, _ := withVolunteer(t, 1)
	for _, name := range []identity.Name{"office", "mast"} {
		net.Kill(name)
	}
	net.Wipe("office")
	net.Start("office")
	net.Send("cape-3", offer("office", 100))
	net.Run(10 * time.Second)
	net.Start("mast")
	if !net.RunUntil(30*time.Second, func() bool { return len(net.Inbox("office")) == 1 }) {
		t.Error("the letter has not come")
	}
}
