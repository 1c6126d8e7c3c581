package post

import (
	"bytes"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
)

// acquainted returns two desks, and a datagram with a short tag from the first to the second, which has asked for one.
func acquainted() (home, clinic *desk, short *relay.Packet) {
	home, clinic = newDesk(1, "home"), newDesk(1, "clinic")
	clinic.take(home.seal(clinic, "hello", true))
	clinic.peers.get(home.id).tags.taken = true
	home.take(&relay.Packet{From: clinic.id, Payload: clinic.sealWith(clinic.peers.get(home.id), Signal, []byte("yes"), nil, tagForm{thin: true}).Payload})
	clinic.got = nil
	return home, clinic, home.seal(clinic, "need insulin", false)
}

func TestNobodyCanAlterADatagramWithAShortTag(t *testing.T) {
	home, clinic, p := acquainted()
	if !relay.HasShortTag(p.Payload) || bytes.Contains(p.Payload, []byte("insulin")) {
		t.Fatalf("its tag is long, or its body in the clear: %x", p.Payload)
	}
	now := time.Duration(0)
	try := func(anchors relay.Anchors, payload []byte) {
		now += time.Second // so that each is really checked
		clinic.Service.Receive(now, &relay.Packet{From: home.id, FromAnchors: anchors, Payload: payload})
	}
	try(relay.Anchors{1}, bytes.Clone(p.Payload))
	for bit := range 8 * len(p.Payload) {
		altered := bytes.Clone(p.Payload)
		altered[bit/8] ^= 1 << (bit % 8)
		try(relay.Anchors{}, altered)
		try(relay.Anchors{}, bytes.Clone(p.Payload[:bit/8]))
	}
	if len(clinic.got) > 0 {
		t.Fatalf("%d datagrams opened that should not", len(clinic.got))
	}
	if try(relay.Anchors{}, p.Payload); len(clinic.got) != 1 || string(clinic.got[0].Payload) != "need insulin" {
		t.Fatalf("got %+v", clinic.got)
	}
}

func TestShortTagsAreCheckedOnlyIfAskedForAndSeldomIfWrong(t *testing.T) {
	home, clinic, p := acquainted()
	clinic.peers.get(home.id).tags.taken = false
	if clinic.take(p); len(clinic.got) > 0 {
		t.Fatal("it opened for a node that had not asked")
	}
	clinic.peers.get(home.id).tags.taken = true
	guess := &relay.Packet{From: home.id, Payload: bytes.Clone(p.Payload)}
	guess.Payload[len(guess.Payload)-1]++
	for range wrongTagBurst {
		clinic.take(guess)
	}
	if clinic.take(p); len(clinic.got) > 0 {
		t.Fatal("guesses are checked without limit")
	}
	home.peers.get(clinic.id).silences++
	if clinic.take(home.seal(clinic, "again", true)); len(clinic.got) != 1 {
		t.Fatal("a repeat did not get through")
	}
}

func TestAPeerThatHasNotAskedLatelyGetsLongTags(t *testing.T) {
	home, clinic, _ := acquainted()
	if home.tagFormFor(shortTagsFor, home.peers.get(clinic.id)).short {
		t.Error("its word counts for ever")
	}
	home.take(clinic.seal(home, "the fibre is back", false))
	if home.tagFormFor(0, home.peers.get(clinic.id)).short {
		t.Error("tags stay short on a way that neither end finds thin")
	}
}

func TestANodeThatGetsWrongTagsIsAnsweredWithLongOnes(t *testing.T) {
	home, clinic, p := acquainted()
	clinic.take(p)
	clinic.peers.get(home.id).tags.theirs.thin = true
	if !clinic.tagFormFor(0, clinic.peers.get(home.id)).short {
		t.Fatal("its tags are long from the start")
	}
	guess := home.seal(clinic, "guess", false)
	guess.Payload[len(guess.Payload)-1]++
	for range wrongTagBurst {
		clinic.take(guess)
	}
	if form := clinic.tagFormFor(0, clinic.peers.get(home.id)); form != (tagForm{}) {
		t.Fatalf("with no tries left, it seals with %+v", form)
	}
	home.take(clinic.seal(home, "is there more?", false))
	clinic.got = nil
	if clinic.take(home.seal(clinic, "no", false)); len(clinic.got) != 1 {
		t.Fatal("the answer did not get through")
	}
	if later := shortTagsFor + time.Minute; !clinic.mayUseShortTags(later) {
		t.Error("tags stay long for good")
	}
}
