package format1

import (
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// A Verdict is what a destination knows of one number of a stream.
type Verdict uint8

// The verdicts.
const (
	Undecided Verdict = iota
	Taken
	Refused // it must not be taken: the sender may have been promised that, or a later letter has been
	Forgotten
)

// Streams is what a destination has decided about the letters that one sender accepted under format 1.
type Streams struct {
	current uint64 // the latest stream that mail was taken from
	forgot  uint64 // streams up to this one may have been dropped from the list
	list    []stream
}

type stream struct {
	boot           uint64
	floor          uint64 // lower numbers are forgotten
	taken, refused spans
}

func (s *Streams) find(boot uint64) *stream {
	i := slices.IndexFunc(s.list, func(in stream) bool { return in.boot == boot })
	if i < 0 {
		return nil
	}
	return &s.list[i]
}

func (s *Streams) make(boot uint64) *stream {
	if s.find(boot) == nil {
		in := stream{boot: boot}
		if boot <= s.forgot {
			in.floor = maxNumber
		}
		s.list = append(s.list, in)
	}
	return s.find(boot)
}

// Verdict looks up a letter by its stream and number.
func (s *Streams) Verdict(place Position) Verdict {
	in := s.find(place.Boot)
	switch {
	case in == nil && place.Boot <= s.forgot:
		return Forgotten
	case in == nil:
	case in.taken.has(place.N):
		return Taken
	case place.N < in.floor:
		return Forgotten
	case in.refused.has(place.N), len(in.taken) > 0 && place.N < in.taken[len(in.taken)-1].to:
		return Refused
	}
	if place.Boot < s.current {
		return Refused
	}
	return Undecided
}

// take records that a letter has entered the inbox.
func (s *Streams) take(place Position) {
	in := s.make(place.Boot)
	in.taken, s.current = in.taken.with(only(place.N)), max(s.current, place.Boot)
}

// Merge adds what another record of the same sender has.
func (s *Streams) Merge(other *Streams) {
	for _, theirs := range other.list {
		in := s.make(theirs.boot)
		in.floor, in.taken, in.refused = max(in.floor, theirs.floor), in.taken.with(theirs.taken), in.refused.with(theirs.refused)
	}
	s.current, s.forgot = max(s.current, other.current), max(s.forgot, other.forgot)
}

// Append encodes the record. It is not format 1's own encoding.
func (s *Streams) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, s.current), s.forgot)
	b = binary.AppendUvarint(b, uint64(len(s.list)))
	for _, in := range s.list {
		b = in.refused.append(in.taken.append(Position{in.boot, in.floor}.Append(b)))
	}
	return b
}

// ReadStreams decodes one.
func ReadStreams(r *wire.Reader) *Streams {
	s := &Streams{current: r.Uint64(), forgot: r.Uint64()}
	for range r.Int(min(maxList, r.Len())) {
		s.list = append(s.list, stream{r.Uint64(), readNumber(r), readSpans(r), readSpans(r)})
	}
	return s
}
