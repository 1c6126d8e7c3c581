// Package wire holds the pieces that every encoding in Voltmesh is made of.
//
// Encoders append to a slice. Decoders take fields from a [Reader] and check for an error once, at the end.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"
)

// Never is a deadline that does not come. Times in the core are durations since an origin of the driver's choice.
const Never = time.Duration(math.MaxInt64)

// ErrMalformed reports input that is cut short, out of range or followed by extra bytes.
var ErrMalformed = errors.New("malformed encoding")

// An ID names a field in 48 bits. A node's own ID is even, and is a hash of its name. A landmark's is odd.
type ID uint64

// IDSize is the length of an encoded ID.
const IDSize = 6

// Landmark reports whether the ID names a landmark's field.
func (id ID) Landmark() bool { return id&1 == 1 }

func (id ID) String() string { return fmt.Sprintf("%012x", uint64(id)) }

// AppendID appends the ID's six bytes.
func AppendID(b []byte, id ID) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(id>>32)), uint32(id))
}

// AppendBytes appends p behind its length.
func AppendBytes[T ~string | ~[]byte](b []byte, p T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(p))), p...)
}

// AppendBool appends one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// Mix scrambles x, so that close inputs give unrelated outputs. It is the finaliser of SplitMix64.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

const century = 100 * 365 * 24 * time.Hour

// AppendMillis appends a duration in whole milliseconds, rounded down. It keeps that between 0 and a century, so
// [Millis] can read it however much it has grown since it was checked.
func AppendMillis(b []byte, d time.Duration) []byte {
	return binary.AppendUvarint(b, uint64(min(max(0, d), century).Milliseconds()))
}

// AppendMoment is AppendMillis for a clock's reading, which may be up to ten years before its zero.
// Those take the end of the century.
func AppendMoment(b []byte, at time.Duration) []byte {
	if at = at.Truncate(time.Millisecond); at < 0 {
		at = century + max(at, -century/10)
	}
	return AppendMillis(b, at)
}

// Moment reads what AppendMoment wrote.
func Moment(r *Reader) time.Duration {
	at := Millis(r)
	if century-century/10 <= at && at < century {
		return at - century
	}
	return at
}

// Bit returns value if set, and otherwise 0.
func Bit(set bool, value byte) byte {
	if set {
		return value
	}
	return 0
}
