package link

import (
	"testing"

	"github.com/flynn/noise"

	"harborline.example/voltmesh/internal/identity"
)

// suite is the library's own, which older nodes use.
var suite = noise.NewCipherSuite(noise.DH25519, noise.CipherChaChaPoly, noise.HashSHA256)

func TestTheCurveShakesHandsWithTheLibrarys(t *testing.T) {
	a, b := identity.NewKeys(identity.Seed{1}), identity.NewKeys(identity.Seed{2})
	state := func(suite noise.CipherSuite, own, theirs identity.Keys, leads bool) *noise.HandshakeState {
		public, peer := own.Public().Exchange, theirs.Public().Exchange
		s, err := noise.NewHandshakeState(noise.Config{CipherSuite: suite, Pattern: noise.HandshakeKK, Initiator: leads,
			StaticKeypair: noise.DHKey{Private: own.ExchangeSecret(), Public: public[:]}, PeerStatic: peer[:]})
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	ours := &stamper{own: &a, theirs: b.Public().Exchange}
	for _, leads := range []bool{true, false, true} {
		from, to := state(ours.suite(), a, b, leads), state(suite, b, a, !leads)
		if !leads {
			from, to = to, from
		}
		for range 2 {
			message, _, _, _ := from.WriteMessage(nil, []byte("hello"))
			if got, _, _, err := to.ReadMessage(nil, message); string(got) != "hello" {
				t.Fatal(leads, err)
			}
			from, to = to, from
		}
		ours.stamp() // later handshakes use its secret
	}
	if _, err := ours.suite().DH(a.ExchangeSecret(), make([]byte, 32)); err == nil {
		t.Error("a point of low order was taken")
	}
}
