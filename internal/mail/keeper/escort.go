package keeper

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/stream"
	"harborline.example/voltmesh/internal/wire"
)

// A letter leaves once a friend has synced the note of its era. The friend on its way need not tell the owner first: it
// holds the letter's request, and sends that on itself, or reads it if it is the destination. What it holds ends with
// the session, so no letter leaves after a later boot has been told that its note is not here.

// An owner has no more requests waiting, and none is longer.
const (
	mostEscorted    = 16
	longestEscorted = 2 * stream.Fragment
)

// An escorted request waits until the stream is synced up to an offset.
type escorted struct {
	after   uint64
	release func(now time.Duration)
}

func (c *session) hold(e escorted) {
	if len(c.escorted) < mostEscorted {
		c.escorted = append(c.escorted, e)
	}
}

// holdSignal takes the verb Escort.
func (k *Keeper) holdSignal(s *shelf, m Message) {
	if k.escorts != nil {
		s.session.hold(escorted{m.After, func(now time.Duration) { k.escorts.Escort(now, s.owner, m.Sealed) }})
	}
}

// A Gate stands before a request for the keeper itself, in a datagram of mail. It names the end of the request's note
// in a session's stream.
type Gate struct {
	Token uint32
	After uint64
}

// gateKind begins no other datagram of mail, so 0c78beb7 skips the request too.
const gateKind = 0x2c

// Before returns the datagram that has the request behind the gate.
func (g Gate) Before(request []byte) []byte {
	return append(binary.AppendUvarint(binary.BigEndian.AppendUint32([]byte{gateKind}, g.Token), g.After), request...)
}

// CutGate undoes that. It reports false if the datagram has no gate, or a malformed one.
func CutGate(datagram []byte) (g Gate, request []byte, ok bool) {
	r := wire.NewReader(datagram)
	if r.Byte() != gateKind {
		return g, nil, false
	}
	g = Gate{r.Uint32(), r.Uvarint()}
	return g, r.Rest(), r.Err() == nil
}

// Await has Advance call open once an owner's note is synced. It never does if that session ends first.
func (k *Keeper) Await(owner identity.Name, g Gate, open func(now time.Duration)) {
	if s := k.shelf(owner); s != nil && s.session != nil && s.session.token == g.Token {
		s.session.hold(escorted{g.After, open})
		k.due = 0
	}
}

// release lets go of the requests whose notes are synced, and reports whether there were any.
func (c *session) release(now time.Duration) bool {
	held := len(c.escorted)
	c.escorted = slices.DeleteFunc(c.escorted, func(e escorted) bool {
		synced := e.after <= c.reported()
		if synced {
			e.release(now)
		}
		return synced
	})
	if len(c.escorted) == 0 {
		c.escorted = nil
	}
	return len(c.escorted) < held
}
