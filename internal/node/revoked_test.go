package node_test

import (
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

func TestARevokedNameThatIsGivenAgainLinks(t *testing.T) {
	t.Parallel()
	net := settled(t, 1, cable("clinic", "hub", 5*ms, 250), cable("hub", "shelter", 5*ms, 250))
	net.Kill("clinic")
	announce(t, net, "shelter", net.Revoke("clinic"))
	net.Run(5 * time.Second)
	net.Replace("clinic")
	net.Start("clinic")
	deliver(t, net, "clinic", "shelter", 30*time.Second)
}

// rekeyedHolder has c1 revoked and given new keys, and then hold the only copy of m1. It returns the revocation.
func rekeyedHolder(w *towns) identity.Notice {
	w.Kill("c1")
	revocation := w.Revoke("c1")
	announce(w.t, w.Network, "home", revocation)
	w.Run(resumption)
	w.Replace("c1")
	w.Start("c1")
	w.Run(2 * resumption)
	w.Kill("c2")
	w.Run(resumption)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	return revocation
}

// The backup is from between a friend's revocation and its new keys.
func TestARestoredNodeAsksAFriendThatItsBackupCallsRevoked(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		for _, otherIsOff := range []time.Duration{0, time.Minute} { // less than it listens for callers, and more
			w := twoTowns(t, seed, 2, 10_000)
			revocation := rekeyedHolder(w)
			w.restart("clinic", func(name identity.Name) { w.RestoreBackup(name); w.Cut("clinic", "c1") })
			announce(t, w.Network, "clinic", revocation)
			w.Run(otherIsOff)
			w.Start("c2")
			w.Run(5*time.Second + otherIsOff)
			w.Restore("clinic", "c1")
			w.reads(resumption, "m1")
		}
	}
}

func TestACatchUpHearsALongListOfNoticesBeforeItDoesWithoutARevokedFriend(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w := twoTowns(t, seed, 2, 32)
		revocation := rekeyedHolder(w)
		w.Kill("clinic")
		w.Start("c2")
		for _, name := range numbered("stolen", 100) {
			announce(t, w.Network, "c2", identity.IssueNotice(identity.NewKeys(identity.Seed{7: byte(seed)}), name, 0, identity.PublicKeys{}))
		}
		w.Run(2 * resumption)
		w.Wipe("clinic")
		w.Start("clinic")
		announce(t, w.Network, "clinic", revocation)
		w.reads(2*resumption, "m1")
	}
}

// The only keys that it could dial are stolen, and the friend does not know its address.
func TestANodeThatIsRestoredElsewhereAsksForTheNewKeysOfItsOnlyFriend(t *testing.T) {
	net := settled(t, 1, cable("home", "hub", 5*ms, 250))
	revocation := net.Revoke("hub")
	net.Kill("home")
	net.Kill("hub")
	newKeys := net.Replace("hub")
	net.RestoreBackup("home")
	net.Move("home")
	net.Start("home")
	announce(t, net, "home", revocation)
	net.Kill("home") // so that it starts with the notice
	net.Start("home")
	net.Start("hub")
	net.Run(time.Minute)
	if closed := net.Node("home").Status().Mail.Closed; closed == nil || !strings.Contains(closed.Cause, "voltmesh announce") {
		t.Fatal(closed)
	}
	announce(t, net, "home", newKeys)
	if !net.RunUntil(time.Minute, func() bool { return net.Node("home").Status().Mail.CaughtUp }) {
		t.Error("home has not caught up")
	}
}

func TestAnOwnersGiveUpOfARevokedFriendOutlastsItsNewKeys(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.each(w.Kill, "c1", "c2")
	w.restart("clinic", w.Wipe)
	announce(t, w.Network, "clinic", w.Revoke("c1"))
	w.Run(time.Second)
	if err := w.GiveUp("clinic", "c1"); err != nil {
		t.Fatal(err)
	}
	announce(t, w.Network, "clinic", w.Replace("c1"))
	w.Start("c2")
	w.opens("clinic")
}
