package keeper

import (
	"encoding/binary"
	"math"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/stream"
	"harborline.example/voltmesh/internal/wire"
)

// A FrameKind is a datagram's first byte.
type FrameKind byte

// From an owner to its keeper.
const (
	Ask      FrameKind = 0x20 + iota // begins a session
	Put                              // has a segment
	Probe                            // the same, and wants a reply at once
	TersePut                         // a Put that a Synced may answer
)

// From a keeper to an owner.
const (
	Greet    FrameKind = 0x28 + iota // a Reply that echoes the question, until the owner has used the token
	Reply                            // has a segment, and says how far the keeper has synced
	Stale                            // that token is not the latest
	Stranger                         // answers the question of a node that is no friend of the keeper's; with no question, it is a farewell
	Synced                           // a Reply with only Stored, which is also its acknowledgement; the room is ample, and about as last told
)

// A Frame is one datagram between an owner and a keeper. Each kind uses some of the fields.
type Frame struct {
	Kind     FrameKind
	Question uint64 // the asker's boot, above random bits that are new for each session
	Life     uint32 // the asker's; it changes when the asker, as a keeper, has forgotten its tokens
	Behind   bool   // of an Ask: the answer is for a catch-up
	Hidden   bool   // and a mount hides the asker's own last store, so it does not open on an answer that admits a loss
	Format   byte   // of an Ask: the latest that the asker reads, or 0 for one before 5
	Token    uint32
	Stored   uint64    // the offset up to which the owner's messages are synced
	Room     int64     // bytes that the owner may still store; negative while it is using Spare
	Spare    int64     // more room, for marks and for trims
	Unused   bool      // of a Stranger; see Message
	Erased   mark.Mark // likewise; see Tombstones, and for a farewell Keeper.Retire
	Proof    []byte    // of a Stale that answers nothing; see Keeper.Proof
	stream.Segment
}

const (
	// RoomUnit is what Room and Spare are rounded down to.
	RoomUnit = 1 << 10
	maxRoom  = math.MaxInt32 // units
)

// ToKeeper reports whether the frame comes from an owner.
func (f *Frame) ToKeeper() bool { return f.Kind < Greet }

// Encode rounds Room and Spare down.
func (f *Frame) Encode() []byte {
	b := append(make([]byte, 0, 48+len(f.Data)), byte(f.Kind))
	if f.Kind == Ask || f.Kind == Greet || f.Kind == Stranger {
		b = binary.BigEndian.AppendUint64(b, f.Question)
	}
	switch f.Kind {
	case Ask:
		return append(wire.AppendBool(wire.AppendBool(binary.BigEndian.AppendUint32(b, f.Life), f.Behind), f.Hidden), f.Format)
	case Stranger:
		if b = wire.AppendBool(b, f.Unused); f.Erased.None() {
			return b
		}
		return f.Erased.Append(b, mark.Mark{})
	}
	b = binary.BigEndian.AppendUint32(b, f.Token)
	switch f.Kind {
	case Stale:
		return append(b, f.Proof...)
	case Synced:
		return binary.AppendUvarint(b, f.Stored)
	case Greet, Reply:
		b = binary.AppendUvarint(b, f.Stored)
		b = binary.AppendUvarint(b, uint64(min(max(0, f.Room+f.Spare)/RoomUnit, maxRoom)))
		b = binary.AppendUvarint(b, uint64(f.Spare/RoomUnit))
	}
	return f.Segment.Append(b)
}

// ParseFrame decodes a datagram, and skips bytes after the fields that it knows. The frame shares its bytes.
func ParseFrame(b []byte) (Frame, error) {
	r := wire.NewReader(b)
	f := Frame{Kind: FrameKind(r.Byte())}
	if f.Kind == Ask || f.Kind == Greet || f.Kind == Stranger {
		f.Question = r.Uint64()
	}
	switch f.Kind {
	case Ask:
		f.Life = r.Uint32()
		f.Behind = r.Len() > 0 && r.Byte() == 1
		if f.Hidden = r.Len() > 0 && r.Byte() == 1 && f.Behind; r.Len() > 0 {
			f.Format = r.Byte()
		}
	case Stranger:
		if f.Unused = r.Len() > 0 && r.Byte() == 1; r.Len() > 0 {
			f.Erased = mark.Read(r, mark.Mark{})
		}
	case Stale:
		if f.Token = r.Uint32(); r.Len() > 0 {
			f.Proof = r.Rest()
		}
	case Synced:
		f.Token, f.Stored = r.Uint32(), r.Uvarint()
		f.Ack = f.Stored
	case Put, Probe, TersePut:
		f.Token, f.Segment = r.Uint32(), stream.ReadSegment(r)
	case Greet, Reply:
		f.Token, f.Stored = r.Uint32(), r.Uvarint()
		all, spare := int64(r.Int(maxRoom))*RoomUnit, int64(r.Int(maxRoom))*RoomUnit
		f.Room, f.Spare, f.Segment = all-spare, spare, stream.ReadSegment(r)
	default:
		r.Fail()
	}
	return f, r.Err()
}
