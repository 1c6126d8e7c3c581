package post

import (
	"bytes"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/relay"
)

func TestAFriendCanFillInOnlyTheTrueEnclosure(t *testing.T) {
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
	clinic.take(home.seal(clinic, "hello", true))
	e := &Enclosure{Text: []byte("insulin"), Pad: Pad{Key: identity.Seed{7}.Derive("pad")}, Label: []byte("label")}
	held := bytes.Clone(e.Text)
	e.Pad.XOR(held, 0)
	peer := home.peers.get(clinic.id)
	peer.knowsUs = true
	p := home.sealWith(peer, Body, []byte("need insulin now"), e, tagForm{})
	if bytes.Contains(p.Payload, e.Text) || bytes.Contains(p.Payload, e.Pad.Key[:]) || bytes.Contains(p.Abridged.Payload, held) {
		t.Fatal("a relay can read it, or it is not abridged")
	}
	for _, text := range [][]byte{[]byte("aspirin"), held[1:], held} {
		short := &relay.Packet{From: home.id, Payload: p.Abridged.Payload, Head: p.Head}
		if !Fill(short, func([]byte) []byte { return text }) {
			t.Fatal("it was not filled")
		}
		clinic.take(short)
	}
	if len(clinic.got) != 2 || string(clinic.got[1].Payload) != "need insulin now" {
		t.Fatalf("got %+v", clinic.got)
	}
}

func FuzzEnclosure(f *testing.F) {
	f.Add((&Enclosure{Text: []byte("insulin")}).enclose([]byte("need insulin now"), Pad{}))
	f.Add(append(make([]byte, 10), 1, 'x'))
	f.Fuzz(func(t *testing.T, text []byte) {
		Fill(&relay.Packet{Payload: text}, func(label []byte) []byte { return label })
		if d := (Datagram{Payload: bytes.Clone(text)}); d.disclose() && len(d.Payload) != len(text)-enclosureTail {
			t.Fatalf("%d bytes came of %d", len(d.Payload), len(text))
		}
	})
}
