package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// fate is a message's last state, or its reason if it failed.
func fate(net *sim.Network, from identity.Name, a *sim.Answer) (last string) {
	last = "pending"
	for _, o := range net.Outcomes(from) {
		if o.ID == a.ID {
			if last = fmt.Sprint(o.State); o.State == mail.Failed {
				last = fmt.Sprint(o.Reason)
			}
		}
	}
	return last
}

func timesRead(net *sim.Network, at identity.Name, a *sim.Answer) (times int) {
	for _, m := range net.Inbox(at) {
		if m.ID == a.ID {
			times++
		}
	}
	return times
}

func friendsOf(net *sim.Network, name identity.Name) (names []identity.Name) {
	for _, f := range net.Friends(name) {
		names = append(names, f.Certificate.Name)
	}
	return names
}

func linked(net *sim.Network, a, b identity.Name) bool {
	return slices.ContainsFunc(net.Node(a).Status().Friends, func(f node.FriendStatus) bool { return f.Name == b && f.Up })
}

func announce(t *testing.T, net *sim.Network, at identity.Name, notice identity.Notice) {
	t.Helper()
	if err := net.Announce(at, notice); err != nil {
		t.Fatal(err)
	}
}

// The name is taken over twice, and each node's disk meets one of the faults between the two.
func TestNewKeysTakeOverANameWhateverOtherDisksHaveMissed(t *testing.T) {
	long.Test(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 14))
			links := grid(7)
			if seed%2 == 1 {
				links = append(randomGraph(dice, 49, 100), cable(nth(0), "leaf", 5*ms, 250))
			}
			net := settled(t, seed, links...)
			home := nth(1 + dice.IntN(48))
			if marks := landmarks(net); seed%4 == 0 {
				home = marks[0]
			}
			others := slices.DeleteFunc(net.Names(), func(name identity.Name) bool { return name == home })
			dice.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			friend := friendsOf(net, home)[0]
			others = slices.DeleteFunc(others, func(name identity.Name) bool { return name == friend })
			senders := append(others[:5:5], friend)
			exchange := func() {
				t.Helper()
				until := net.Now() + 30*time.Second
				for _, other := range senders {
					deliver(t, net, other, home, until-net.Now())
					deliver(t, net, home, other, until-net.Now())
				}
			}
			exchange()
			for range 2 {
				net.Run(2 * time.Minute) // so that caches are saved
				for _, name := range senders {
					net.Snapshot(name)
				}
				off := senders[0]
				net.Kill(off)
				net.Kill(home)
				announce(t, net, others[6], net.Replace(home))
				net.Start(home)
				net.Run(5 * time.Second)
				net.Start(off)
				exchange()
				for i, fault := range []func(identity.Name){net.Wipe, net.Rollback, net.RollbackImage, func(identity.Name) {}} {
					for _, name := range []identity.Name{senders[1+i], friend} {
						net.Run(3 * time.Second)
						net.Kill(name)
						fault(name)
						net.Start(name)
						net.Run(15 * time.Second)
					}
					exchange()
				}
				// The new keys' own mail is at their keepers, and none of the old keys' is in its way.
				net.IgnoreInbox(home, true)
				kept := net.Send(senders[1], offer(home, 100))
				net.Run(5 * time.Second)
				net.Kill(home)
				net.Wipe(home)
				net.Start(home)
				net.IgnoreInbox(home, false)
				net.Run(30 * time.Second)
				if times := timesRead(net, home, kept); times != 1 {
					t.Fatalf("a message that the new keys had taken was read %d times after their disk was lost", times)
				}
				exchange()
			}
		})
	}
}

func TestNewKeysTellTheirFriendsThemselves(t *testing.T) {
	for home := range 4 {
		net := settled(t, 1, line(4)...)
		net.Kill(nth(home))
		net.Replace(nth(home))
		net.Move(nth(home))
		net.Start(nth(home))
		net.Run(5 * time.Second)
		for i := range 4 {
			deliver(t, net, nth(i), nth(home), 25*time.Second)
		}
	}
}

func TestMailThatWaitedForOldKeysEndsTruthfullyAndIsReadOnce(t *testing.T) {
	for seed := range uint64(3) {
		net, home := settled(t, seed, grid(4)...), nth(5)
		known, cutOff, late := nth(15), nth(3), nth(12)
		deliver(t, net, known, home, time.Second)
		deliver(t, net, late, home, time.Second)

		// The old keys take one letter, whose answer is lost. A second leaves for them after the new keys have begun.
		taken := net.Send(known, offer(home, 100))
		for len(net.Inbox(home)) < 3 {
			net.Run(ms)
		}
		net.Kill(known)
		net.Kill(cutOff)
		net.Kill(late)
		net.Run(time.Second)
		thief := net.Steal(home)
		net.Kill(home)
		notice := net.Replace(home)
		for _, f := range friendsOf(net, home) { // so that nobody hears of the new keys yet
			net.Cut(home, f)
		}
		net.Start(home)
		net.Run(2 * time.Hour) // the new era is then far older than the second letter
		newBox := net.Steal(home)
		net.Kill(home)
		for _, f := range friendsOf(net, home) {
			net.Restore(home, f)
		}
		thief()
		net.Start(home)
		net.Start(late)
		net.Run(30 * time.Second)
		net.IgnoreInbox(home, true)
		second := net.Send(late, offer(home, 100))
		for net.Node(late).Status().Mail.Pieces == 0 {
			net.Run(ms)
		}
		for _, f := range friendsOf(net, home) {
			net.CutOneWay(home, f)
		}
		net.Run(time.Second)
		net.Kill(home)
		net.IgnoreInbox(home, false)
		for _, f := range friendsOf(net, home) {
			net.Restore(home, f)
		}
		net.Start(cutOff)
		for _, f := range friendsOf(net, cutOff) {
			net.Cut(cutOff, f)
		}
		net.Run(15 * time.Second)
		neverLeft := net.Send(cutOff, offer(home, 100))
		lapsed := net.Send(cutOff, mail.Offer{To: home, Deadline: time.Second})
		net.Run(5 * time.Second)

		newBox()
		net.Start(home)
		announce(t, net, nth(0), notice)
		net.Start(known)
		for _, f := range friendsOf(net, cutOff) {
			net.Restore(cutOff, f)
		}
		net.Run(30 * time.Second)
		got := fmt.Sprintln(fate(net, known, taken), timesRead(net, home, taken), fate(net, late, second), timesRead(net, home, second),
			fate(net, cutOff, neverLeft), timesRead(net, home, neverLeft), fate(net, cutOff, lapsed), timesRead(net, home, lapsed))
		if want := "unknown 1 unknown 0 delivered 1 expired 0\n"; got != want {
			t.Errorf("seed %d: got %swant %s", seed, got, want)
		}
		deliver(t, net, known, home, time.Second)
		deliver(t, net, late, home, time.Second)
	}
}

func TestAStolenNodeStaysOutWhenItsNeighbourRestoresABackup(t *testing.T) {
	for _, replace := range []bool{false, true} {
		net, home, neighbour, far := settled(t, 1, grid(5)...), nth(6), nth(7), nth(24)
		deliver(t, net, far, home, time.Second)
		deliver(t, net, home, far, time.Second)
		net.Run(2 * time.Minute)
		net.Snapshot(neighbour)
		thief, notice := net.Steal(home), net.Revoke(home)
		if replace {
			net.Kill(home)
			notice = net.Replace(home)
			thief()
			net.Start(home)
		}
		announce(t, net, far, notice)
		for _, fault := range []func(identity.Name){func(identity.Name) {}, net.Rollback, net.Wipe} {
			net.Kill(neighbour)
			fault(neighbour)
			net.Start(neighbour)
			net.Run(15 * time.Second)
			in, out := net.Send(far, offer(home, 100)), net.Send(home, offer(far, 100))
			net.Run(15 * time.Second)
			if slices.ContainsFunc(friendsOf(net, home), func(f identity.Name) bool { return linked(net, f, home) }) {
				t.Errorf("replaced %v: the old keys have a link", replace)
			}
			if timesRead(net, home, in)+timesRead(net, far, out) > 0 || fate(net, far, in) != "pending" {
				t.Errorf("replaced %v: the old keys have had mail, or sent some", replace)
			}
			if !replace { // nobody waits for a revoked friend's copies
				deliver(t, net, neighbour, far, time.Second)
			}
		}
	}
}

// The letter is through before the notice has reached the stolen node's friend, as if that friend were in on it.
func TestOldKeysAreRefusedAtTheEndsToo(t *testing.T) {
	net, home, far := settled(t, 1, line(6)...), nth(0), nth(5)
	deliver(t, net, far, home, time.Second)
	net.Run(2 * time.Minute)
	net.Kill(far)
	net.Start(far)
	net.Run(20 * time.Second)
	net.ChangeOneWay(far, nth(4), func(c *radio.Conditions) { c.Delay = 400 * ms })
	announce(t, net, far, net.Revoke(home))
	out := net.Send(home, offer(far, 100))
	net.Run(30 * time.Second)
	if timesRead(net, far, out) > 0 {
		t.Error("the old keys' letter was taken")
	}
}

func TestManyNoticesReachANodeThatWasOffBesideMail(t *testing.T) {
	net := settled(t, 1, line(4)...)
	net.Kill(nth(3))
	authority := identity.NewKeys(identity.Seed{7: 1})
	const many = 1000
	for i := range many {
		announce(t, net, nth(0), identity.IssueNotice(authority, identity.Name(fmt.Sprint("gone-", i)), 0, identity.PublicKeys{}))
	}
	deliver(t, net, nth(0), nth(2), time.Second)
	net.Start(nth(3))
	if !net.RunUntil(30*time.Second, func() bool { return len(net.Notices(nth(3))) == many }) {
		t.Fatalf("%d have come", len(net.Notices(nth(3))))
	}
	net.Kill(nth(3))
	net.Run(30 * time.Second)
	announce(t, net, nth(0), net.Revoke(nth(0)))
	before := net.Counters(nth(2), nth(3)).ControlBytes
	net.Start(nth(3))
	net.Run(10 * time.Second)
	if sent := net.Counters(nth(2), nth(3)).ControlBytes - before; len(net.Notices(nth(3))) != many+1 || sent > 10_000 {
		t.Errorf("it has %d notices, and the last one took %d bytes", len(net.Notices(nth(3))), sent)
	}
}

// The stolen node is the nearest friend of one that was off while the notice spread, and both have mail waiting.
func TestANodeThatWasOffHearsOfARevocationBeforeItsMailFlows(t *testing.T) { meetsAStolenFriend(t, 0) }

func meetsAStolenFriend(t *testing.T, cutFor time.Duration) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net := settled(t, seed, cable("home", "stolen", ms, 10_000), cable("home", "hub", 50*ms, 128), cable("hub", "stolen", ms, 10_000))
		deliver(t, net, "home", "stolen", 2*time.Second)
		net.Kill("stolen")
		out := net.Send("home", offer("stolen", 100))
		net.Run(5 * time.Second)
		net.Kill("home")
		net.Start("stolen")
		net.Run(15 * time.Second)
		announce(t, net, "hub", net.Revoke("stolen"))
		for i := range 300 { // which go first, and take seconds
			announce(t, net, "hub", identity.IssueNotice(identity.NewKeys(identity.Seed{7: byte(seed)}), identity.Name(fmt.Sprint("gone-", i)), 0, identity.PublicKeys{}))
		}
		in := net.Send("stolen", offer("home", 100))
		net.Run(15 * time.Second)
		if net.Start("home"); cutFor > 0 {
			net.Cut("home", "hub")
			net.Run(cutFor)
			net.Restore("home", "hub")
		}
		net.Run(30 * time.Second)
		if out, in := timesRead(net, "stolen", out), timesRead(net, "home", in); out+in > 0 {
			t.Errorf("the stolen node read %d letters, and had %d read", out, in)
		}
	})
}

func TestANodeThatIsRestoredElsewhereLearnsItsFriendsNewKeys(t *testing.T) {
	t.Parallel()
	for _, home := range []identity.Name{"a", "b"} { // either end may lead the handshake
		net := settled(t, 1, cable("a", "b", 5*ms, 250))
		hub := friendsOf(net, home)[0]
		net.Kill(home)
		net.Kill(hub)
		net.Replace(hub)
		net.RestoreBackup(home)
		net.Move(home)
		net.Start(hub)
		net.Start(home)
		if !net.RunUntil(30*time.Second, func() bool { return net.Node(home).Status().Mail.CaughtUp }) {
			t.Errorf("%s has not caught up", home)
		}
	}
}

// It has the same bytes as a node that could not save the notice.
func TestANodeThatStillCannotWriteExchangesNoMailWithAKeyWhoseRevocationItLacks(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net := settled(t, seed, cable("home", "stolen", ms, 10_000), cable("home", "hub", 50*ms, 128), cable("hub", "stolen", ms, 10_000))
		deliver(t, net, "home", "stolen", 2*time.Second)
		net.Kill("stolen")
		net.Run(30 * time.Second)
		out := net.Send("home", offer("stolen", 100))
		net.Run(5 * time.Second)
		net.Kill("home")
		net.Start("stolen")
		net.Run(15 * time.Second)
		announce(t, net, "hub", net.Revoke("stolen"))
		in := net.Send("stolen", offer("home", 100))
		net.SetDiskFailing("home", true)
		net.Cut("home", "hub")
		net.Start("home")
		net.Run(2 * time.Minute)
		net.Restore("home", "hub")
		net.Run(30 * time.Second)
		if read, given := timesRead(net, "stolen", out), timesRead(net, "home", in); out.Err != nil || in.Err != nil || read+given > 0 {
			t.Errorf("the stolen node read %d letters, and had %d read: %v, %v", read, given, out.Err, in.Err)
		}
	})
}
