package link

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/flynn/noise"
)

func TestNextKeyIsThatOfNoise(t *testing.T) {
	secret := [32]byte{1, 2, 3}
	theirs, ours := noise.UnsafeNewCipherState(suite, secret, 0), newKey(secret[:], false).next()
	theirs.Rekey()
	if want, err := theirs.Encrypt(nil, nil, []byte("text")); err != nil || !bytes.Equal(ours.Seal(nil, make([]byte, 12), []byte("text"), nil), want) {
		t.Errorf("the keys differ (%v)", err)
	}
}

// Packets overtake each other all the time, so some of each old key arrive after the first of the next.
func TestKeysAreRenewedUnnoticed(t *testing.T) {
	p := newPair(1)
	p.jitter = 15 * ms
	p.run(time.Second)
	e, sessions := p.ends[0], [2]*session{p.ends[0].At(0).session, p.ends[1].At(0).session}
	p.overheard = nil
	for p.now < 11*keyLife/2 {
		if phase := (p.now + time.Second) % keyLife; phase < 2*time.Second {
			p.ends[0].send(10)
			p.ends[1].send(10)
		}
		p.run(20 * ms)
	}
	for i, e := range p.ends {
		if l := e.At(0); l.session != sessions[i] || l.Deaths > 0 || e.BadPackets > 0 || len(e.got) != e.toSend {
			t.Errorf("end %d: %d deaths, %d bad packets, %d parcels of %d", i, l.Deaths, e.BadPackets, len(e.got), e.toSend)
		}
	}
	var kinds []byte
	for _, f := range p.overheard {
		if f.from == e.address {
			kinds = append(kinds, f.packet[0]&kindMask)
		}
	}
	if kinds = slices.Compact(kinds); !bytes.Equal(kinds, bytes.Repeat([]byte{kindSealed, kindSealedOdd}, 3)) {
		t.Errorf("packets were of the kinds %v in turn", kinds)
	}
}

func TestOnlyAGenuinePacketStepsTheKeyAndOldKeysAreForgotten(t *testing.T) {
	var set Set
	first := newKey(make([]byte, 32), false)
	k, second := keys{open: first}, first.next()
	for i, c := range []struct {
		at     time.Duration
		with   key
		number uint32
		opens  bool
	}{
		{0, newKey(bytes.Repeat([]byte{1}, 32), true), 9, false},
		{0, first, 1, true},
		{time.Minute, second, 5, true},
		{time.Minute + oldKeyLife, first, 2, true},
		{time.Minute + oldKeyLife, second, 4, true},
		{time.Minute + oldKeyLife, first, 6, false},
		{2 * time.Minute, first, 3, false},
		{3 * time.Minute, second.next(), 7, true},
	} {
		header := []byte{0: version | c.with.kind(), sealedHeader - 1: 0}
		packet := c.with.Seal(bytes.Clone(header), set.nonceFor(c.number), []byte{0}, header)
		if _, opens := k.unseal(c.at, c.number, set.nonceFor(c.number), packet); opens != c.opens {
			t.Errorf("packet %d: opened is %t", i, opens)
		}
	}
}

// On a shared channel a link is silent for longer than a key lives, so one lost packet may be all that a key has sealed.
func TestNoKeyIsLeftBeforeTheFriendHasSeenIt(t *testing.T) {
	k := keys{seal: newKey(make([]byte, 32), false)}
	if !k.sealer(keyLife, 5).odd {
		t.Fatal("it has kept its first key")
	}
	if k.acknowledged(4); !k.sealer(3*keyLife, 6).odd {
		t.Error("it has left a key that the friend has not seen")
	}
	if k.acknowledged(6); k.sealer(3*keyLife, 7).odd {
		t.Error("it has kept a key for too long")
	}
}
