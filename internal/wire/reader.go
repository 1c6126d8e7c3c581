package wire

import (
	"encoding/binary"
	"time"
)

// A Reader takes fields off the front of a buffer. After its first failure it returns zero values.
// Slices that it returns share the buffer.
type Reader struct {
	buffer []byte
	at     int // a slice that shrank would cost a write barrier for each field
	failed bool
}

// NewReader reads from b.
func NewReader(b []byte) *Reader { return &Reader{buffer: b} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { *r = Reader{failed: true} }

// Len is the number of bytes left.
func (r *Reader) Len() int { return len(r.buffer) - r.at }

// Err reports whether any read so far has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Close is like Err, and also fails if bytes are left over.
func (r *Reader) Close() error {
	if r.Len() > 0 {
		r.Fail()
	}
	return r.Err()
}

// Take reads n bytes. It returns nil if there are fewer.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > r.Len() {
		r.Fail()
		return nil
	}
	r.at += n
	return r.buffer[r.at-n : r.at : r.at]
}

// Rest reads all that is left.
func (r *Reader) Rest() []byte { return r.Take(r.Len()) }

// Bytes reads what AppendBytes wrote, and fails if that is longer than limit.
func (r *Reader) Bytes(limit int) []byte { return r.Take(r.Int(limit)) }

func (r *Reader) bigEndian(size int) (v uint64) {
	for _, b := range r.Take(size) {
		v = v<<8 | uint64(b)
	}
	return v
}

// Byte reads one byte.
func (r *Reader) Byte() byte { return byte(r.bigEndian(1)) }

// Skip reads the next byte if it has that value, and reports whether it did.
func (r *Reader) Skip(value byte) bool {
	return r.Len() > 0 && r.buffer[r.at] == value && r.Take(1) != nil
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Int(1) == 1 }

// Uint16 reads two bytes, high byte first.
func (r *Reader) Uint16() uint16 { return uint16(r.bigEndian(2)) }

// Uint32 reads four bytes, high byte first.
func (r *Reader) Uint32() uint32 { return uint32(r.bigEndian(4)) }

// Uint64 reads eight bytes, high byte first.
func (r *Reader) Uint64() uint64 { return r.bigEndian(8) }

// ID reads what AppendID wrote.
func (r *Reader) ID() ID { return ID(r.bigEndian(IDSize)) }

// Uvarint reads what binary.AppendUvarint wrote.
func (r *Reader) Uvarint() uint64 {
	v, n := binary.Uvarint(r.buffer[r.at:])
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.at += n
	return v
}

// Int reads a Uvarint, and fails if it is above limit.
func (r *Reader) Int(limit int) int {
	v := r.Uvarint()
	if v > uint64(limit) {
		r.Fail()
		return 0
	}
	return int(v)
}

// Millis reads what AppendMillis wrote, and fails if that is over a century.
func Millis(r *Reader) time.Duration {
	v := r.Uvarint()
	if v > uint64(century.Milliseconds()) {
		r.Fail()
		return 0
	}
	return time.Duration(v) * time.Millisecond
}
