package relay_test

import (
	"reflect"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

func tamper(net *sim.Network, name identity.Name, do func(*relay.Relay, time.Duration)) {
	net.Do(name, func(n *node.Node, now time.Duration) {
		do((*relay.Relay)(reflect.ValueOf(n).Elem().FieldByName("relay").UnsafePointer()), now)
	})
}

// Each lie is told by leaves, which are on nobody's way. Without it the same letter must arrive.
func expectLieToStopNoMail(t *testing.T, liars []identity.Name, lie func(r *relay.Relay, now time.Duration, liar int)) {
	for _, lying := range []bool{false, true} {
		net, err := sim.New(chains(5*time.Millisecond, "home a b c d e f g h clinic", "a liar1", "h liar2", "h liar3"), sim.Options{Seed: 1})
		if err != nil {
			t.Fatal(err)
		}
		net.Kill("clinic")
		net.Run(time.Minute)
		for i := 0; lying && i < len(liars); i++ {
			tamper(net, liars[i], func(r *relay.Relay, now time.Duration) { lie(r, now, i) })
		}
		net.Run(time.Minute)
		net.Start("clinic")
		net.Send("home", mail.Offer{To: "clinic", Body: []byte("need insulin")})
		if !net.RunUntil(2*time.Minute, func() bool { return len(net.Inbox("clinic")) > 0 }) {
			t.Fatalf("lying: %t; the letter has not arrived after 2 minutes", lying)
		}
	}
}

func TestAMemberCannotDrawAnothersMailAndDropIt(t *testing.T) {
	knownissue.Expect(t, "A member who lies can stop other people's mail")
	expectLieToStopNoMail(t, []identity.Name{"liar1"}, func(r *relay.Relay, now time.Duration, _ int) {
		r.Fields.Hold(now, identity.Name("clinic").ID(), field.Top)
	})
}

func TestMadeUpLandmarksBecomeNobodysAnchors(t *testing.T) {
	knownissue.Expect(t, "A member who lies can stop other people's mail")
	expectLieToStopNoMail(t, []identity.Name{"liar2"}, func(r *relay.Relay, now time.Duration, _ int) {
		for i := range wire.ID(8) {
			r.Fields.Hold(now, (i+1)<<32|1, field.Top)
		}
	})
}

func TestTwoFriendsCannotFillTheTableOfFields(t *testing.T) {
	knownissue.Expect(t, "A member who lies can stop other people's mail")
	expectLieToStopNoMail(t, []identity.Name{"liar2", "liar3"}, func(r *relay.Relay, now time.Duration, liar int) {
		for i := range wire.ID(field.MaxFields / 2) {
			r.Fields.Hold(now, (i+1)<<16|wire.ID(liar)<<1, field.Top/2)
		}
	})
}
