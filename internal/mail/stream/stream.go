// Package stream carries messages both ways, whole and in order, in datagrams that may be lost, repeated or overtaken.
//
// It runs between friends, whose link already resends what it loses. Loss is therefore rare, and the cure is plain:
// after a silence the user calls Rewind, and all that is not acknowledged goes again.
package stream

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

const (
	// Fragment is the most data in one Segment.
	Fragment = 816
	// MaxMessage is the length of the longest message.
	MaxMessage = 4 << 20
	// AckDelay is how long an acknowledgement waits for a datagram that goes its way anyway.
	AckDelay = 100 * time.Millisecond

	maxWindow = 128 * Fragment
	ackEvery  = maxWindow / 4
	maxEarly  = 1024 // segments
)

// A Segment is the stream's part of one datagram. Offsets count bytes from 0.
type Segment struct {
	Ack, Offset uint64
	Data        []byte
}

// Append encodes the segment, which must come last in its datagram.
func (s Segment) Append(b []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(b, s.Ack), s.Offset), s.Data...)
}

// ReadSegment decodes a segment.
func ReadSegment(r *wire.Reader) Segment { return Segment{r.Uvarint(), r.Uvarint(), r.Rest()} }

// A Stream is one end. The zero value is ready.
type Stream struct {
	unacked     []byte
	acked, sent uint64
	withheld    int // of maxWindow, since the last Rewind

	partial  []byte // has come in order, and is not yet read
	received uint64
	early    map[uint64][]byte
	owed     int // bytes that are not acknowledged
	ackAt    time.Duration
}

// Write queues a message, and returns the offset of its end.
func (s *Stream) Write(message []byte) (end uint64) {
	s.unacked = wire.AppendBytes(s.unacked, message)
	return s.acked + uint64(len(s.unacked))
}

// Acked is the offset up to which the other end is known to have the stream.
func (s *Stream) Acked() uint64 { return s.acked }

// Unacked is the number of bytes that the other end is not known to have.
func (s *Stream) Unacked() int { return len(s.unacked) }

// Rewind sends again what is not acknowledged: one fragment at first, and more as acknowledgements come.
func (s *Stream) Rewind() { s.sent, s.withheld = s.acked, maxWindow-Fragment }

// Due is when Next has a segment.
func (s *Stream) Due() time.Duration {
	switch {
	case len(s.sendable()) > 0:
		return 0
	case s.owed > 0:
		return s.ackAt
	}
	return wire.Never
}

func (s *Stream) sendable() []byte {
	flying := int(s.sent - s.acked)
	if flying >= maxWindow-s.withheld {
		return nil
	}
	return s.unacked[flying:min(flying+Fragment, len(s.unacked))]
}

// Next returns a segment to send, which has no data if none may go. The data is valid until the next call.
func (s *Stream) Next() Segment {
	segment := Segment{s.received, s.sent, s.sendable()}
	s.sent, s.owed = s.sent+uint64(len(segment.Data)), 0
	return segment
}

// Receive takes a segment, and keeps its data. It reports whether that was news in either direction.
func (s *Stream) Receive(now time.Duration, segment Segment) (progress bool) {
	if segment.Ack > s.acked && segment.Ack-s.acked <= uint64(len(s.unacked)) {
		n := int(segment.Ack - s.acked)
		s.unacked, s.withheld = rest(s.unacked, n), max(0, s.withheld-n)
		s.acked, s.sent, progress = segment.Ack, max(s.sent, segment.Ack), true
	}
	if len(segment.Data) == 0 {
		return progress
	}
	if s.owed == 0 {
		s.ackAt = now + AckDelay
	}
	s.owed += len(segment.Data)
	if s.owed >= ackEvery {
		s.ackAt = now
	}
	before := s.received
	s.take(segment.Offset, segment.Data)
	if s.received > before && len(s.early) > 0 {
		for _, offset := range slices.Sorted(maps.Keys(s.early)) {
			if offset <= s.received {
				s.take(offset, s.early[offset])
				delete(s.early, offset)
			}
		}
	}
	return progress || s.received > before
}

func (s *Stream) take(offset uint64, data []byte) {
	switch {
	case offset > s.received:
		if s.early == nil {
			s.early = map[uint64][]byte{}
		}
		if offset-s.received <= maxWindow && len(s.early) < maxEarly {
			s.early[offset] = data
		}
	case s.received-offset < uint64(len(data)):
		data = data[s.received-offset:]
		s.partial, s.received = append(s.partial, data...), s.received+uint64(len(data))
	}
}

// Read returns the next message that has come whole, or nil, and the offset of its end. After an error the stream is
// of no more use.
func (s *Stream) Read() (message []byte, end uint64, err error) {
	size, n := binary.Uvarint(s.partial)
	if n < 0 || n > 0 && (size == 0 || size > MaxMessage) {
		return nil, 0, wire.ErrMalformed
	}
	if n == 0 || len(s.partial) < n+int(size) {
		return nil, 0, nil
	}
	message, s.partial = s.partial[n:n+int(size):n+int(size)], rest(s.partial, n+int(size))
	return message, s.received - uint64(len(s.partial)), nil
}

// rest lets go of the buffer once it is used up.
func rest(b []byte, n int) []byte {
	if n == len(b) {
		return nil
	}
	return b[n:]
}
