package link

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/netip"
	"slices"
	"time"

	"github.com/flynn/noise"

	"harborline.example/voltmesh/internal/wire"
)

var suite = noise.NewCipherSuite(noise.DH25519, noise.CipherChaChaPoly, noise.HashSHA256)

// A handshake is Noise KK, since friends know each other's keys. Each message's payload is its sender's session index.
//
// Both ends may dial at once, so only the dial of the lower ID is ever answered. The other's is a knock, which
// asks to be dialled at its source address. A dial can be replayed, so it never disturbs a working session:
// the answering end changes keys only when the first packet sealed with them arrives.
type handshake struct {
	outgoing  *noise.HandshakeState
	dial      []byte // sent again unchanged, which saves the public-key steps
	index     uint16
	ephemeral [32]byte
	dials     int
	redialAt  time.Duration
	knocked   netip.AddrPort

	resting   bool // the dial is not being repeated: it has only been sent as an inquiry, or has led nowhere
	inquireAt time.Duration

	incoming []byte // the last dial that passed its check
	spent    []byte // the same, from before this session opened
	answer   []byte
	offered  *session
	insistAt time.Duration // no answer is sent more than once before this

	openedAt time.Duration
	failures struct{ known, others time.Duration } // when the failed checks from such addresses are paid off
}

func (l *Link) leads() bool { return l.set.id < l.ID }

func (l *Link) newNoise(initiator bool, entropy io.Reader) (*noise.HandshakeState, error) {
	self := &l.set.self
	return noise.NewHandshakeState(noise.Config{
		CipherSuite:   suite,
		Random:        entropy,
		Pattern:       noise.HandshakeKK,
		Initiator:     initiator,
		Prologue:      append([]byte("voltmesh link 2"), self.Authority[:]...),
		StaticKeypair: noise.DHKey{Private: self.Keys.ExchangeSecret(), Public: self.Certificate.Keys.Exchange[:]},
		PeerStatic:    l.Friend.Keys.Exchange[:],
	})
}

// newIndex names a session. Its low bits are the slot, so a packet finds its link without a search.
func (l *Link) newIndex() uint16 {
	for {
		index := uint16(l.set.random.UintN(1<<16/MaxLinks)*MaxLinks) + uint16(l.Slot)
		if l.session == nil || index != l.session.index {
			return index
		}
	}
}

// dial sends the dial if it is due, and returns when it next is.
func (l *Link) dial(now time.Duration) time.Duration {
	h := &l.handshake
	if h.resting = false; now < h.redialAt {
		return h.redialAt
	}
	// A knock that leads nowhere while the session works was a replay. Keys are kept, as on a long link the friend
	// may be about to use them.
	if l.session != nil && h.dials >= 4 {
		h.resting, h.dials, h.knocked = true, 0, netip.AddrPort{}
		return wire.Never
	}
	targets := append([]netip.AddrPort{h.knocked, l.address, l.configured}, l.spares...)
	for i, to := range targets {
		if to.IsValid() && !slices.Contains(targets[:i], to) && l.prepareDial() {
			l.emit(now, to, h.dial)
		}
	}
	if h.outgoing == nil {
		return wire.Never
	}
	h.dials++
	wait := min(steadyRedial, firstRedial<<min(h.dials/3, 3))
	if h.dials > idleDialsFrom {
		wait = idleRedial
	}
	// A link that is known to be lossy needs more tries in the same time, and so may one that has never been measured.
	failures := l.meter.failureRate()
	if l.delay == 0 {
		failures = assumedFailureRate
	}
	wait = max(firstRedial, time.Duration(float64(wait)*(1-failures)))
	h.redialAt = now + wait + l.set.Stall(now) + l.set.jitter(wait/4)
	return h.redialAt
}

// inquire is like dial, and leaves a working session alone. A lossy link takes long to be given up, and a friend
// that has restarted may be unable to dial. It costs the friend nothing, and this end one dial's keys in a session.
func (l *Link) inquire(now time.Duration) time.Duration {
	h := &l.handshake
	if now >= h.inquireAt {
		h.inquireAt = now + firstRedial + l.set.Stall(now)
		if h.resting = l.prepareDial(); h.resting {
			l.emit(now, l.address, append([]byte{version | kindInquiry}, h.dial[1:]...))
		}
	}
	return h.inquireAt
}

// prepareDial fails only if the friend's key is no usable point.
func (l *Link) prepareDial() bool {
	h := &l.handshake
	if h.outgoing != nil {
		return true
	}
	h.index = l.newIndex()
	l.set.entropy.Read(h.ephemeral[:])
	return l.writeDial()
}

// writeDial gives the same dial and Noise state each time, until the next prepareDial.
func (l *Link) writeDial() bool {
	h := &l.handshake
	state, err := l.newNoise(true, bytes.NewReader(h.ephemeral[:]))
	if err == nil {
		h.dial, _, _, err = state.WriteMessage(wire.AppendID([]byte{version | kindDial}, l.set.id), binary.BigEndian.AppendUint16(nil, h.index))
	}
	if err == nil {
		h.outgoing = state
	}
	return err == nil
}

const handshakeMessage = 32 + 2 + tagSize

// mayCheck limits the work that forged handshake messages can cause.
func (l *Link) mayCheck(now time.Duration, from netip.AddrPort, message []byte) bool {
	return len(message) == handshakeMessage && *l.failuresOf(from)-now < handshakeBurst*handshakeGap
}

func (l *Link) checkFailed(now time.Duration, from netip.AddrPort) {
	paidOff := l.failuresOf(from)
	*paidOff = max(*paidOff, now) + handshakeGap
}

// failuresOf keeps the friend's own hosts apart, so that a flood from elsewhere cannot shut them out.
func (l *Link) failuresOf(from netip.AddrPort) *time.Duration {
	sameHost := func(a netip.AddrPort) bool { return a.Addr() == from.Addr() }
	if sameHost(l.address) || sameHost(l.configured) || slices.ContainsFunc(l.spares, sameHost) {
		return &l.handshake.failures.known
	}
	return &l.handshake.failures.others
}

func (l *Link) receiveDial(now time.Duration, from netip.AddrPort, message []byte) bool {
	h := &l.handshake
	if l.session != nil && h.spent != nil && bytes.Equal(message, h.spent) { // a repeat that was held up
		return true
	}
	repeated := h.incoming != nil && bytes.Equal(message, h.incoming)
	if !repeated {
		if !l.mayCheck(now, from, message) {
			return false
		}
		if !l.checkDial(message) {
			l.checkFailed(now, from)
			return false
		}
	}
	switch {
	case !l.leads():
		l.emit(now, from, h.answer)
		// The last was lost, so this one may be too. The pause keeps a replay from being amplified.
		if repeated && now >= h.insistAt && (from == l.Address() || !l.Address().IsValid()) {
			h.insistAt = now + firstRedial
			l.emit(now, from, h.answer)
			l.emit(now, from, h.answer)
		}
	case l.session == nil || now-h.openedAt > time.Second+l.set.Stall(now): // else it crossed the dial that opened this session
		h.knocked, h.dials, h.redialAt = from, 0, now
		l.dial(now)
		l.set.Wake(l.Slot)
	}
	return true
}

// checkDial authenticates a dial and, unless it is a knock, prepares the answer.
func (l *Link) checkDial(message []byte) bool {
	h := &l.handshake
	state, err := l.newNoise(false, l.set.entropy)
	if err != nil {
		return false
	}
	theirs, _, _, err := state.ReadMessage(nil, message)
	if err != nil {
		return false
	}
	if !l.leads() {
		index := l.newIndex()
		answer, receive, send, err := state.WriteMessage(append([]byte{version | kindAnswer}, theirs...), binary.BigEndian.AppendUint16(nil, index))
		if err != nil {
			return false
		}
		h.answer, h.offered = answer, newSession(index, theirs, send, receive)
	}
	h.incoming = bytes.Clone(message)
	return true
}

func (l *Link) receiveAnswer(now time.Duration, from netip.AddrPort, index uint16, message []byte) bool {
	h := &l.handshake
	if h.outgoing == nil {
		return l.session != nil && index == l.session.index // the answer to a repeated dial
	}
	if index != h.index || !l.leads() || !l.mayCheck(now, from, message) {
		return false
	}
	theirs, send, receive, err := h.outgoing.ReadMessage(nil, message)
	if err != nil {
		l.checkFailed(now, from)
		l.writeDial() // not every failure leaves the Noise state as it was, and the true answer may be next
		return false
	}
	l.address = from
	l.open(now, newSession(index, theirs, send, receive))
	return true
}
