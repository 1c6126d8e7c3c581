package letter

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A Claim is a sender's word on all its earlier letters to a half-open node, which cannot look them up. If the node can show
// that those have been read, it takes the sender's new mail. Otherwise it sends a [Wait].
type Claim struct {
	Era       mark.Term // the node's, as its Wait has told it
	Position  mark.Mark // of the last that was taken, or none if none was
	Abandoned mark.Set  // later ones that the sender has called unknown, so that they must never be listed
	Trial     bool      // there are further ones, so the sender only asks whether it would help to abandon those
}

// MostAbandoned is how many runs a claim can have.
const MostAbandoned = 4

// appendClaim adds the item that has the request's claim, if there is one.
func (q *Request) appendClaim(b []byte) []byte {
	c := q.Claim
	if c == nil {
		return b
	}
	var era, position, abandoned []byte
	if c.Era != q.Era {
		era = c.Era.Append(nil)
	}
	if !c.Position.None() {
		position = c.Position.Append(nil, mark.Mark{})
	}
	if len(c.Abandoned) > 0 {
		abandoned = c.Abandoned.Append(nil)
	}
	return appendFields(append(b, byte(claim)<<1|wire.Bit(c.Trial, 1)), len(b), field{fieldClaimedEra, era}, field{fieldPosition, position}, field{fieldAbandoned, abandoned})
}

func (c *Claim) readField(kind byte, r *wire.Reader) {
	switch kind {
	case fieldClaimedEra:
		c.Era = mark.ReadTerm(r)
	case fieldPosition:
		c.Position = mark.Read(r, mark.Mark{})
	case fieldAbandoned:
		if c.Abandoned = mark.ReadSet(r); len(c.Abandoned) > MostAbandoned {
			r.Fail()
		}
	}
}

// A Wait is all that a half-open node says to a sender with no good claim. It is no [Answer], as that would let letters leave.
// Earlier releases skip it, and so see a node that is closed.
type Wait struct {
	Era    mark.Term
	Reason Reason
	Asker  Asker
	Serial uint32 // of the request
}

// A Reason says why a sender must wait. An unknown one counts as Unread.
type Reason byte

// The reasons.
const (
	NoClaim Reason = iota // for this era
	Unread                // nothing shows that the claimed letter was read
	OnTrial               // the claim would be good, but for [Claim.Trial]
)

// IsWait is like IsRequest.
func IsWait(datagram []byte) bool { return len(datagram) > 0 && datagram[0] == kindWait }

// Append encodes the datagram.
func (w Wait) Append(b []byte) []byte {
	return w.Asker.appendWith(append(w.Era.Append(append(b, kindWait)), byte(w.Reason)), w.Serial)
}

// ParseWait decodes a datagram, and skips what follows it.
func ParseWait(datagram []byte) (w Wait, err error) {
	r := wire.NewReader(datagram)
	if r.Byte() != kindWait {
		r.Fail()
	}
	w.Era, w.Reason = mark.ReadTerm(r), Reason(r.Byte())
	w.Asker, w.Serial = readAskerWithSerial(r)
	return w, r.Err()
}

// HasPiece reports whether the request brings any letter's body.
func (q *Request) HasPiece() bool {
	return slices.ContainsFunc(q.Items, func(item Item) bool { return item.Ask == Take })
}
