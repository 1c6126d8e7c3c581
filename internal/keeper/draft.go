package keeper

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A draft is the end of a large value that has yet to be written, as far as it is known. It goes to the keepers'
// memory in instalments, in the room that parcels have left. If a fact then turns out to end that way, only the rest
// of its record is sent. So a body crosses to the keepers while it is still arriving, and small changes pass it.
//
// A draft promises nothing. A keeper writes no part of it before the parcel that has the fact.
type draft struct {
	owner  any
	id     uint64
	size   int
	pieces [][]byte
	known  int // bytes in those
	nonce  []byte
	grewAt time.Duration

	// Its nonce seals one fact only:
	key    string
	value  []byte
	ticket Ticket // by which that was written
}

// Foresee says that a fact will probably end in size bytes that begin with those pieces. Later calls with the same
// owner, which must be comparable, may add pieces. The pieces must not change.
func (s *Store) Foresee(now time.Duration, owner any, size int, pieces [][]byte) {
	i := slices.IndexFunc(s.drafts, func(d *draft) bool { return d.owner == owner })
	if i < 0 {
		if size < leastDraft || len(s.drafts) == maxDrafts {
			return
		}
		s.serial++
		i, s.drafts = len(s.drafts), append(s.drafts, &draft{owner: owner, id: s.serial, size: size, nonce: s.sealer.nonce()})
	}
	if d := s.drafts[i]; d.key == "" {
		for _, piece := range pieces[len(d.pieces):] {
			d.pieces, d.known = append(d.pieces, piece), d.known+len(piece)
		}
		d.grewAt, s.stirred = now, true
	}
}

func (s *Store) dropDrafts(now time.Duration) {
	s.drafts = slices.DeleteFunc(s.drafts, func(d *draft) bool {
		return d.key != "" && d.ticket <= s.kept || s.due(now, d.grewAt+draftLife)
	})
}

// forgetDrafts is for a keeper that has restarted. It cannot take a parcel that builds on them.
func (fd *feed) forgetDrafts() {
	if fd.drafted = nil; fd.usesDrafts {
		fd.usesDrafts = false
		fd.end()
	}
}

// draftsGrew reports whether the drafts alone are worth a parcel.
func (s *Store) draftsGrew(fd *feed) bool {
	return slices.ContainsFunc(s.drafts, func(d *draft) bool { return d.key == "" && d.known-fd.drafted[d] >= draftStep/2 })
}

// extendDrafts returns an instalment, which may be empty, for each draft that the keeper is to hold from now on.
func (s *Store) extendDrafts(fd *feed) (list []instalment) {
	had, room := fd.drafted, max(fd.step, draftStep)
	fd.drafted = nil
	for _, d := range s.drafts {
		in := instalment{id: d.id, offset: had[d]}
		if d.key == "" && fd.whole && room > 0 && d.known > in.offset {
			front := s.sealer.sealFront(d.nonce, d.size, slices.Concat(d.pieces...))
			in.data = front[in.offset:min(len(front), in.offset+room)]
			room -= len(in.data)
		}
		if held := in.offset + len(in.data); held > 0 {
			if fd.drafted == nil {
				fd.drafted = map[*draft]int{}
			}
			list, fd.drafted[d] = append(list, in), held
		}
	}
	return list
}

// finishDraft returns the rest of a fact's record, if the keeper holds a draft of it.
func (s *Store) finishDraft(fd *feed, key string, value []byte) (last instalment, ok bool) {
	for _, d := range s.drafts {
		if len(value) < d.size {
			continue
		}
		if d.key == "" && bytes.HasPrefix(value[len(value)-d.size:], slices.Concat(d.pieces...)) {
			d.key, d.value, d.ticket = key, value, s.log.head
		}
		if d.key != key || !bytes.Equal(d.value, value) {
			continue
		}
		if held := fd.drafted[d]; held > 0 {
			rec := s.sealer.sealTailFirst(d.nonce, key, value, d.size)
			delete(fd.drafted, d)
			return instalment{d.id, held, rec.sealed[held:], true, rec.slot}, true
		}
		break
	}
	return instalment{}, false
}

// An instalment is the next part of a record.
type instalment struct {
	id     uint64
	offset int
	data   []byte
	last   bool
	slot   slot // of the last
}

func appendInstalments(b []byte, list []instalment) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	for _, in := range list {
		b = binary.AppendUvarint(binary.AppendUvarint(b, in.id), uint64(in.offset))
		if b = wire.AppendBool(wire.AppendBytes(b, in.data), in.last); in.last {
			b = append(b, in.slot[:]...)
		}
	}
	return b
}

func readInstalments(r *wire.Reader) (list []instalment) {
	for range r.Int(maxDrafts) {
		in := instalment{id: r.Uvarint(), offset: r.Int(maxSealed)}
		if in.data, in.last = r.Bytes(maxSealed-in.offset), r.Bool(); in.last {
			in.slot = readSlot(r)
		}
		list = append(list, in)
	}
	return list
}

// joinInstalments adds the records that a parcel finishes to its others, and keeps just the drafts that it names.
// It fails if one does not follow on from what is held.
func (g *guest) joinInstalments(p *parcel) bool {
	var drafts map[uint64][]byte
	for _, in := range p.instalments {
		held := g.drafts[in.id]
		if len(held) < in.offset {
			return false
		}
		if held = slices.Concat(held[:in.offset], in.data); in.last {
			p.records = append(p.records, record{in.slot, held})
			continue
		}
		if drafts == nil {
			drafts = map[uint64][]byte{}
		}
		drafts[in.id] = held
	}
	g.drafts = drafts
	return true
}
