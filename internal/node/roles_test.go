package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/node"
)

const nurse identity.Name = "duty-nurse"

// townOfClinics has three that are no friends of the home, and no role yet.
func townOfClinics(t *testing.T, options sim.Options, delay time.Duration, kbitPerS float64) *sim.Network {
	links := []sim.Link{cable("mast", "hub", delay, kbitPerS)}
	for _, name := range []identity.Name{"home", "first", "second", "third"} {
		links = append(links, cable(name, "mast", delay, kbitPerS), cable(name, "hub", delay, kbitPerS))
	}
	return settledWith(t, options, links...)
}

func appoint(t *testing.T, net *sim.Network, serial uint64, role identity.Role) {
	t.Helper()
	if err := net.Proclaim("hub", net.Decree(identity.RoleDecree, string(nurse), serial, role.Body())); err != nil {
		t.Fatal(err)
	}
	net.Run(5 * time.Second)
}

func townWithNurse(t *testing.T, seed uint64) *sim.Network {
	net := townOfClinics(t, sim.Options{Seed: seed, Check: true, Unasked: seed%2 == 1}, 5*ms, 10_000)
	appoint(t, net, 1, identity.Role{Members: []identity.Name{"first", "second", "third"}})
	return net
}

func toNurse(key string) mail.Offer {
	return mail.Offer{To: nurse, Body: []byte("need insulin " + key), IdempotencyKey: key, Couriers: mail.WithCouriers}
}

func stateAtHome(net *sim.Network, id string) (o mail.Outcome) {
	net.Do("home", func(n *node.Node, now time.Duration) { o, _ = n.Sent(now, id) })
	return o
}

func waitsAtHome(net *sim.Network) (obstacles []string) {
	net.Do("home", func(n *node.Node, now time.Duration) {
		list, _, _ := n.Outbox(now, "", 100)
		for _, w := range list {
			obstacles = append(obstacles, w.WaitingFor)
		}
	})
	return obstacles
}

// servedBy has the home make an offer, and returns how long it took to reach that member.
func servedBy(t *testing.T, net *sim.Network, offer mail.Offer, member identity.Name, within time.Duration) time.Duration {
	t.Helper()
	began, answer := net.Now(), net.Send("home", offer)
	if !net.RunUntil(within, func() bool { return answer.Done && stateAtHome(net, answer.ID).State == mail.Delivered }) {
		t.Fatalf("the offer was answered %+v, and waits for %v", *answer, waitsAtHome(net))
	}
	inbox := net.Inbox(member)
	i := slices.IndexFunc(inbox, func(m sim.Received) bool { return m.ID == answer.ID && m.Role == nurse })
	if o := stateAtHome(net, answer.ID); o.To != nurse || o.ServedBy != member || i < 0 {
		t.Fatalf("%s should have it, but has %d letters, and its state is %+v", member, len(inbox), o)
	}
	return inbox[i].At - began
}

func lettersAtClinics(net *sim.Network) int {
	return len(net.Inbox("first")) + len(net.Inbox("second")) + len(net.Inbox("third"))
}

func TestMailToARoleGoesToTheFirstMemberThatAnswers(t *testing.T) {
	for seed := range uint64(6) {
		net := townWithNurse(t, seed)
		plain := servedBy(t, net, toNurse(""), "first", time.Second)
		net.Kill("first")
		net.Run([]time.Duration{0, 5 * time.Second, time.Hour}[seed%3])
		failover := servedBy(t, net, toNurse("a"), "second", 10*time.Second)
		next := servedBy(t, net, toNurse(""), "second", 10*time.Second)
		net.Kill("second")
		third := servedBy(t, net, toNurse(""), "third", 10*time.Second)
		t.Logf("seed %d: %s to the first, %s and then %s to the second, %s to the third", seed, plain, failover, next, third)
		net.Start("first")
		net.Run(30 * time.Second)
		servedBy(t, net, toNurse(""), "first", 10*time.Second)

		if slices.ContainsFunc(net.Node("hub").Status().Friends, func(f node.FriendStatus) bool { return f.Outdated }) {
			t.Errorf("seed %d: a friend is taken for an earlier release", seed)
		}

		net.Start("second")
		net.Kill("home")
		net.Start("home")
		net.Run(time.Minute)
		again := net.Send("home", toNurse("a"))
		if net.Run(time.Minute); lettersAtClinics(net) != 5 || stateAtHome(net, again.ID).ServedBy != "second" || waitsAtHome(net) != nil {
			t.Fatalf("seed %d: %d letters arrived, and the repeat is %+v", seed, lettersAtClinics(net), stateAtHome(net, again.ID))
		}
	}
}

func TestMailToARoleComesToRestOnSlowWays(t *testing.T) {
	for seed := range uint64(3) {
		net := townOfClinics(t, sim.Options{Seed: seed}, 700*ms, 20)
		appoint(t, net, 1, identity.Role{Members: []identity.Name{"first", "second", "third"}})
		net.Run(time.Minute)
		t.Log(servedBy(t, net, toNurse(""), "first", 30*time.Second))
		net.Kill("first")
		t.Log(servedBy(t, net, toNurse(""), "second", time.Minute))
	}
}

func TestABacklogForARoleKeepsItsOrderAtEachMember(t *testing.T) {
	for seed := range uint64(3) {
		const letters = 700
		net := townWithNurse(t, seed)
		for _, name := range []identity.Name{"first", "second", "third"} {
			net.Kill(name)
		}
		for i := range letters {
			answer := net.Send("home", toNurse(fmt.Sprintf("%03d", i)))
			if net.Run(20 * ms); answer.Err != nil {
				t.Fatal(i, answer.Err)
			}
		}
		net.Kill("home")
		net.Start("home")
		net.Start("third")
		net.RunUntil(time.Minute, func() bool { return len(net.Inbox("third")) > 0 })
		net.Pause("third")
		net.Start("second")
		net.Run(time.Minute)
		net.Resume("third")
		net.Run(time.Minute)
		seen := map[string]bool{}
		for _, member := range []identity.Name{"second", "third"} {
			last := ""
			for _, m := range net.Inbox(member) {
				if string(m.Body) <= last || seen[m.ID] {
					t.Fatalf("seed %d: %s got %s after %s", seed, member, m.Body, last)
				}
				last, seen[m.ID] = string(m.Body), true
			}
		}
		if len(seen) != letters || len(net.Inbox("second")) == 0 || len(net.Inbox("third")) == 0 {
			t.Fatalf("seed %d: %d and %d letters arrived", seed, len(net.Inbox("second")), len(net.Inbox("third")))
		}
	}
}

// loseHomeAndItsCopies leaves the home with no record of its mail.
func loseHomeAndItsCopies(net *sim.Network) {
	for _, name := range []identity.Name{"home", "mast", "hub"} {
		net.Kill(name)
		net.Wipe(name)
	}
	for _, name := range []identity.Name{"home", "mast", "hub"} {
		net.Start(name)
	}
	net.Run(time.Minute)
}

func TestAKeyWhoseFirstTryMayBeLostNeedsEveryMembersRefusal(t *testing.T) {
	for seed := range uint64(3) {
		net := townWithNurse(t, seed)
		net.Kill("first")
		servedBy(t, net, toNurse("a"), "second", 10*time.Second)
		appoint(t, net, 2, identity.Role{Members: []identity.Name{"first", "third"}, Former: []identity.Name{"second"}})
		net.Start("first")
		loseHomeAndItsCopies(net)
		net.Kill("second")

		var stamp string
		net.Do("home", func(n *node.Node, now time.Duration) { stamp, _ = n.KeyStamp(now) })
		servedBy(t, net, toNurse(stamp), "first", 10*time.Second)
		repeat, other := net.Send("home", toNurse("a")), net.Send("home", toNurse("b"))
		if net.Run(5 * time.Minute); !slices.Equal(waitsAtHome(net), []string{mail.ForMembers, mail.ForMembers}) {
			t.Fatalf("seed %d: they wait for %v", seed, waitsAtHome(net))
		}
		net.Start("second")
		net.Run(time.Minute)
		if a, b := stateAtHome(net, repeat.ID), stateAtHome(net, other.ID); a.ServedBy != "second" || b.ServedBy != "first" || lettersAtClinics(net) != 3 {
			t.Fatalf("seed %d: %d letters arrived: %+v, %+v", seed, lettersAtClinics(net), a, b)
		}

		net.Kill("second")
		net.Announce("hub", net.Revoke("second"))
		servedBy(t, net, toNurse("c"), "first", 30*time.Second)
	}
}

func TestAMessageThatExpiredAtOneMemberGoesToNoOther(t *testing.T) {
	for seed := range uint64(4) {
		net, offer := townWithNurse(t, seed), toNurse("a")
		if seed >= 2 { // it then fails with no member
			loseHomeAndItsCopies(net)
		}
		members := []identity.Name{"first", "second", "third"}
		for _, name := range members {
			net.Kill(name)
		}
		offer.Deadline = 5 * time.Second
		first := net.Send("home", offer)
		net.Run(10 * time.Second)
		for _, name := range members {
			net.Start(name)
		}
		net.Run(time.Minute)
		expired := stateAtHome(net, first.ID).Reason == mail.Expired
		appoint(t, net, 2, identity.Role{Members: []identity.Name{"third", "second", "first"}})
		loseHomeAndItsCopies(net)
		net.Send("home", toNurse("a"))
		if net.Run(time.Minute); !expired || stateAtHome(net, first.ID).Reason != mail.Expired || lettersAtClinics(net) > 0 {
			t.Errorf("seed %d: %v, and then %+v", seed, expired, stateAtHome(net, first.ID))
		}
	}
}

func TestLettersThatFailUnsentWaitForNoRevokedMember(t *testing.T) {
	for seed := range uint64(2) {
		net := townWithNurse(t, seed)
		toEach(net.Kill, nurses...)
		before := net.Send("home", mail.Offer{To: nurse, Deadline: 5 * time.Second})
		after := net.Send("home", mail.Offer{To: nurse, Deadline: 11 * time.Minute})
		if net.Run(10 * time.Minute); seed == 1 {
			net.Kill("home")
			net.Start("home")
		}
		net.Announce("hub", net.Revoke("first"))
		net.Run(2 * time.Minute)
		if a, b := stateAtHome(net, before.ID), stateAtHome(net, after.ID); a.Reason != mail.Expired || b.Reason != mail.Expired || a.ServedBy != "" {
			t.Errorf("seed %d: %+v, %+v", seed, a, b)
		}
	}
}

func TestMailToARolePassesAMemberThatCannotWrite(t *testing.T) {
	for seed := range uint64(4) {
		net := townWithNurse(t, seed)
		spoil := []func(identity.Name, bool){net.SetDiskFull, net.SetDiskFailing}[seed/2]
		servedBy(t, net, toNurse(""), "first", time.Second)
		spoil("first", true)
		net.Send("third", offer("first", 100)) // only a write shows that a disk fails
		net.Run(10 * time.Second)
		servedBy(t, net, toNurse(""), "second", 10*time.Second)

		spoil("second", true)
		spoil("third", true)
		waiting := net.Send("home", toNurse(""))
		net.Run(time.Minute)
		for _, name := range []identity.Name{"first", "second", "third"} {
			spoil(name, false)
		}
		if net.Run(time.Minute); stateAtHome(net, waiting.ID).State != mail.Delivered {
			t.Errorf("seed %d: it waits for %v", seed, waitsAtHome(net))
		}
	}
}

func TestMailThatComesBeforeARolesNoticeGoesOnOrFails(t *testing.T) {
	net := townOfClinics(t, sim.Options{Seed: 1, Check: true}, 5*ms, 10_000)
	keyed, keyless := net.Send("home", mail.Offer{To: nurse, IdempotencyKey: "a"}), net.Send("home", mail.Offer{To: nurse})
	net.Run(5 * time.Minute)
	appoint(t, net, 1, identity.Role{Members: []identity.Name{"home", "second"}})
	if a, b := stateAtHome(net, keyed.ID), stateAtHome(net, keyless.ID); a.ServedBy != "second" || b.Reason != mail.Expired || lettersAtClinics(net) != 1 || net.Inbox("second")[0].Role != nurse {
		t.Errorf("%+v, %+v", a, b)
	}
}

func TestOffersThatNoMemberCouldTakeAreRefused(t *testing.T) {
	net := townWithNurse(t, 0)
	personal := net.Send("home", mail.Offer{To: nurse, Fields: mail.Fields{Person: "ana"}})
	var listed, traced error
	net.Do("home", func(n *node.Node, now time.Duration) {
		n.StartAlert(now, mail.Alert{Names: []identity.Name{"first", nurse}}, func(_ mail.AlertState, err error) { listed = err })
		n.Trace(now, nurse, func(_ node.Route, err error) { traced = err })
	})
	if net.Run(time.Second); !strings.Contains(fmt.Sprint(traced), "its members, [first second third]") {
		t.Error(traced)
	}
	appoint(t, net, 2, identity.Role{Members: []identity.Name{"home"}})
	for _, err := range []error{personal.Err, listed, net.Send("home", toNurse("")).Err} {
		if !errors.Is(err, mail.ErrBadOffer) {
			t.Error(err)
		}
	}
}

// More letters fail at once than a cursor has names for. Those must not push out the name of one that is about to be listed again.
func TestLettersThatFailAfterALossRepeatNoEarlierFailure(t *testing.T) {
	net := townWithNurse(t, 0)
	for _, name := range []identity.Name{"first", "second", "third"} {
		net.Kill(name)
	}
	for range 2 * feed.MostNames {
		net.Send("home", mail.Offer{To: nurse, Deadline: 80 * time.Second})
	}
	direct := net.Send("home", mail.Offer{To: "first", Deadline: 85 * time.Second})
	net.Run(10 * time.Second)
	net.Kill("mast")
	net.Kill("hub")
	net.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, direct.ID, func(mail.Outcome, error) {}) })
	net.Run(time.Minute)
	net.Kill("home")
	net.Wipe("home")
	net.Wipe("mast")
	net.Run(20 * time.Second)
	for _, name := range []identity.Name{"home", "mast", "hub"} {
		net.Start(name)
	}
	net.Run(time.Minute)
	all := net.Outcomes("home")
	if others := slices.DeleteFunc(slices.Clone(all), func(o sim.Outcome) bool { return o.ID == direct.ID }); len(others) != 2*feed.MostNames || len(all) != len(others)+1 {
		t.Errorf("of %d outcomes, %d are of the role's letters", len(all), len(others))
	}
}
