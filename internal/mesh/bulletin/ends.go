package bulletin

import (
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// A friend gives the bulletins in force in order, so a replacement may come well after a bulletin that is later than the one it
// replaces. If another friend gave that old one in between, readers would get it out of order. So word of each replacement and
// withdrawal goes first. It is not signed, and so it only keeps out a bulletin that would come after a later one.

// An end says that a topic has a bulletin with that number, which replaces those before it.
type end struct{ topic, number uint64 }

// ends are those of one sender that a node has only heard of, the latest last.
type ends struct {
	heardOf []end
	warned  slots // have been told of all that they are owed
}

func appendEnds(b []byte, list []end) []byte {
	b = append(b, byte(len(list)))
	for _, e := range list {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, e.topic), e.number)
	}
	return b
}

func readEnds(in *wire.Reader) (list []end) {
	for range in.Int(Kept) {
		list = append(list, end{in.Uint64(), in.Uint64()})
	}
	return list
}

// hearOf also forgets those that the entries have made up for.
func (s *sender) hearOf(list ...end) {
	isHeld := func(e end) bool {
		had := s.onTopic(e.topic)
		return had != nil && had.replaces && had.number >= e.number
	}
	for _, e := range list {
		if !isHeld(e) && !slices.Contains(s.heardOf, e) {
			s.heardOf, s.warned = append(s.heardOf, e), 0
		}
	}
	s.heardOf = slices.DeleteFunc(s.heardOf, isHeld)
	s.heardOf = s.heardOf[max(0, len(s.heardOf)-Kept):]
}

// isOvertaken reports whether a bulletin has ended, and would come after a later one.
func (s *sender) isOvertaken(news *bulletin) bool {
	return news.number < s.lastNumber() && slices.ContainsFunc(s.heardOf, func(e end) bool { return e.topic == news.topic && e.number > news.number })
}

// endsBefore returns the message that must go ahead of an entry, or nil.
func (s *sender) endsBefore(next *entry, slot int, last uint64) []byte {
	if s.warned.has(slot) {
		return nil
	}
	list := slices.Clone(s.heardOf)
	for _, e := range s.entries {
		if e != next && e.replaces && e.owed.has(slot) && e.number <= last {
			list = append(list, end{e.topic, e.number})
		}
	}
	if len(list) == 0 {
		return nil
	}
	s.warned.set(slot, true)
	return appendEnds(wire.AppendID([]byte{kindEnds}, s.id), list[max(0, len(list)-Kept):])
}

func (b *Board) hearEnds(in *wire.Reader) {
	if s, list := b.find(in.ID()), readEnds(in); s != nil && in.Err() == nil {
		s.hearOf(list...) // they are saved with the bulletin that follows
	}
}
