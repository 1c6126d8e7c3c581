package post

import (
	"bytes"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/relay"
)

func TestADatagramWithNoTagOpensOnlyIfItsLinkProvedTheSendersKey(t *testing.T) {
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
	p := home.seal(clinic, "need insulin", true)
	if *p.SealedFor != clinic.self.Certificate.Keys.Exchange {
		t.Fatal("it names another key than it is sealed for")
	}
	for _, key := range []*identity.ExchangeKey{nil, p.SealedFor, &home.self.Certificate.Keys.Exchange} {
		if len(clinic.got) > 0 {
			t.Fatalf("got %+v", clinic.got)
		}
		clinic.Service.Receive(0, &relay.Packet{From: p.From, VouchedBy: key, Payload: bytes.Clone(p.Payload[:len(p.Payload)-chacha20poly1305.Overhead])})
	}
	if len(clinic.got) != 1 || string(clinic.got[0].Payload) != "need insulin" {
		t.Fatalf("got %+v", clinic.got)
	}
}
