package keeper

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/stream"
	"harborline.example/voltmesh/internal/wire"
)

// A letter may leave once a catch-up would learn that it has. The friend on its way can see to that by itself: it gets the
// letter's request with the note of its era, and sends that on, or reads it if it is the destination. It does so only
// within the session, so no letter leaves after a later boot has been told that its note is not here.
//
// It need not wait for its disk. If the note is not synced by its next answer, that says that it is not Steady, as it does
// after a restart. A catch-up then takes every letter to have left. So any friend can vouch for a note as soon as it
// has that, and an owner that sends the letter itself asks for that with an Escort that has no request.

// passesEarlyFrom is the first format whose owner says Steady only once such a note is safe. Earlier ones wait for the sync.
const passesEarlyFrom = 6

// An owner has no more requests waiting, and none is longer.
const (
	mostEscorted    = 16
	longestEscorted = 2 * stream.Fragment
)

// An escorted request has a note that ends at an offset of the stream.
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
	if c := s.session; len(m.Sealed) == 0 {
		s.owe(m.After)
		c.replyDue = true
	} else if k.escorts != nil {
		s.session.hold(escorted{m.After, func(now time.Duration) { k.escorts.Escort(now, s.owner, m.Sealed) }})
	}
}

// A Gate stands before a request for the keeper itself, in a datagram of mail. It names the end of the request's note
// in a session's stream.
type Gate struct {
	Token uint32
	After uint64
}

// gateKind begins no other datagram of mail, so v0.6 skips the request too.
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

// Await has Advance call open once the request may be read. It never does if that session ends first.
func (k *Keeper) Await(owner identity.Name, g Gate, open func(now time.Duration)) {
	if s := k.shelf(owner); s != nil && s.session != nil && s.session.token == g.Token {
		s.session.hold(escorted{g.After, open})
		k.due = 0
	}
}

// A debt is the end of the last note for which the keeper has vouched before its sync.
type debt struct {
	in    *session
	after uint64
}

func (s *shelf) owe(after uint64) {
	if s.debt.in != s.session {
		s.settleDebt()
	}
	s.debt = debt{s.session, max(s.debt.after, after)}
}

// settleDebt comes before each answer.
func (s *shelf) settleDebt() {
	if d := s.debt; d.in != nil && d.in.reported() < d.after {
		s.steady = false
	}
	s.debt = debt{}
}

// release lets go of the requests that need wait no longer, and reports whether there were any.
func (s *shelf) release(now time.Duration) bool {
	c := s.session
	held := len(c.escorted)
	c.escorted = slices.DeleteFunc(c.escorted, func(e escorted) bool {
		if e.after > c.reported() {
			if c.format < passesEarlyFrom {
				return false
			}
			s.owe(e.after)
		}
		e.release(now)
		return true
	})
	if len(c.escorted) == 0 {
		c.escorted = nil
	}
	return len(c.escorted) < held
}
