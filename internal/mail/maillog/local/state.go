package local

import (
	"cmp"
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// State is what the node's own disk has besides batches. The last one there counts.
type State struct {
	Term   past.Term
	Epoch  uint64        // random after each sign of a loss
	Cause  string        // why the node is behind, or empty
	Safe   uint64        // a place in the term that was Safe
	Age    time.Duration // see Disk.Age
	Marked mark.Mark     // see batch.Row
	Alone  mark.Mark     // it was Confirmed; see Disk.NoteAlone

	Upgraded   bool // an earlier release wrote it; this is not stored
	Importing  bool // see Import.Importing
	Erasures   keeper.Erasures
	Tombstones keeper.Tombstones
	Strays     keeper.Strays

	Circumstances circumstances
	GivenUp       []identity.Name // in the catch-up that is under way
	Sightings     []Sighting      // likewise
}

// A Sighting is a friend's answer to a catch-up. A later boot can tell by it how long the log has been closed.
type Sighting struct {
	Friend identity.Name
	Life   uint32
	Clock  time.Duration // the friend's
	Closed time.Duration // how long the log had surely been so by then
	Latest mark.Mark     // that the friend had of the log, or the start of its term
}

// MostSightings is how many a state holds.
const MostSightings = 8

// circumstances are what a restart must not forget of how a catch-up began.
type circumstances byte

const (
	Sound       circumstances = 1 << iota // its cause is only a stretch of an earlier era
	KnownAtBoot                           // see past.Sign
	Restored                              // see disk.Origin
	MovedWhole                            // its disk is a copy of all that it had at an orderly stop
	MayHaveRun                            // no catch-up has begun, and the log has never opened; see disk.Origin
	OwnsHalf                              // its term is half open, and nothing shows that the disk lacks any of that
	LeftHalf                              // and no more may be written in that term
	Copied                                // see disk.Origin
)

// Began reports whether the catch-up that is under way began so.
func (s *State) Began(c circumstances) bool { return s.Circumstances&c != 0 }

// RestateBy is for a change of the state that can wait until then for another write.
func (d *Disk) RestateBy(at time.Duration) { d.noteAt = min(d.noteAt, at) }

const maxCause = 1024

// Encode returns its record.
func (s *State) Encode() []byte {
	b := binary.BigEndian.AppendUint64(wire.AppendBytes([]byte{stateOnDisk}, s.Term.Append(nil)), s.Epoch)
	b = wire.AppendMillis(binary.AppendUvarint(wire.AppendBytes(b, s.Cause[:min(len(s.Cause), maxCause)]), s.Safe), s.Age)
	b = binary.AppendUvarint(wire.AppendBool(s.Marked.Append(b, mark.Mark{}), s.Importing), uint64(s.Erasures))
	if s.Circumstances != 0 || s.GivenUp != nil || s.Strays != "" || !s.Alone.None() || s.Sightings != nil {
		b = append(wire.AppendBytes(b, s.Tombstones), byte(s.Circumstances))
		for _, name := range s.GivenUp {
			b = wire.AppendBytes(b, name)
		}
		if b = wire.AppendBytes(wire.AppendBytes(b, ""), s.Strays); s.Alone.None() && s.Sightings == nil {
			return b
		}
		b = binary.AppendUvarint(s.Alone.Append(b, mark.Mark{}), uint64(len(s.Sightings)))
		for _, x := range s.Sightings {
			b = binary.BigEndian.AppendUint32(wire.AppendBytes(b, x.Friend), x.Life)
			b = x.Latest.Append(wire.AppendMillis(wire.AppendMillis(b, x.Clock), x.Closed), mark.Mark{})
		}
		return b
	}
	if s.Tombstones == "" {
		return b
	}
	return wire.AppendBytes(b, s.Tombstones)
}

// parseState skips what follows the fields that it knows. In the old kind that is a size which is no longer needed.
func parseState(b []byte) (s State, err error) {
	s.Erasures = keeper.AllErased // earlier releases kept no note of them
	r := wire.NewReader(b)
	kind := r.Byte()
	switch kind {
	case stateOnDisk:
		s.Term, err = past.ParseTerm(r.Bytes(r.Len()))
	case oldStateOnDisk:
		s.Term = past.ReadTerm(r)
	default:
		return s, wire.ErrMalformed
	}
	s.Epoch, s.Cause, s.Safe, s.Age = r.Uint64(), string(r.Bytes(maxCause)), r.Uvarint(), wire.Millis(r)
	if kind == stateOnDisk {
		s.Marked = mark.Read(r, mark.Mark{})
	}
	if s.Upgraded = kind == oldStateOnDisk || r.Len() == 0; !s.Upgraded {
		s.Importing = r.Bool()
		if r.Len() > 0 {
			s.Erasures = keeper.Erasures(r.Uvarint())
		}
		if r.Len() > 0 {
			s.Tombstones = keeper.Tombstones(r.Bytes(r.Len()))
		}
		if r.Len() > 0 {
			s.Circumstances = circumstances(r.Byte())
		}
		for r.Len() > 0 {
			name := identity.Name(r.Bytes(identity.MaxName))
			if name == "" {
				break
			}
			s.GivenUp = append(s.GivenUp, name)
		}
		if r.Len() > 0 {
			s.Strays = keeper.Strays(r.Bytes(r.Len()))
		}
		if r.Len() > 0 {
			s.Alone = mark.Read(r, mark.Mark{})
		}
		if r.Len() > 0 {
			for range r.Int(MostSightings) {
				s.Sightings = append(s.Sightings, Sighting{identity.Name(r.Bytes(identity.MaxName)), r.Uint32(), wire.Millis(r), wire.Millis(r), mark.Read(r, mark.Mark{})})
			}
		}
	}
	return s, cmp.Or(err, r.Err())
}
