package post

import (
	"bytes"
	"testing"

	"harborline.example/voltmesh/internal/mesh/relay"
)

func TestATwinCountsOnlyIfItsDatagramHasNotCome(t *testing.T) {
	const faulty relay.Shunned = 77
	home, clinic := newDesk(1, "home"), newDesk(1, "clinic")
	takeTwin := func(p *relay.Packet) {
		twin := &relay.Packet{From: p.From, Upkeep: true, Payload: bytes.Clone(p.Payload)}
		twin.Shun(faulty)
		clinic.Service.Receive(0, twin)
	}
	expect := func(datagrams int, shunned relay.Shunned) {
		t.Helper()
		if got := clinic.peers.get(home.id).round.shunned; len(clinic.got) != datagrams || got != shunned {
			t.Fatalf("%d datagrams were taken, and answers shun %d", len(clinic.got), got)
		}
	}
	clinic.take(home.seal(clinic, "first", true))
	takeTwin(home.seal(clinic, "first", true))
	expect(1, 0)
	home.seal(clinic, "lost", true)
	takeTwin(home.seal(clinic, "lost", true))
	expect(2, faulty)
	clinic.take(home.seal(clinic, "straight again", true))
	expect(3, 0)
}
