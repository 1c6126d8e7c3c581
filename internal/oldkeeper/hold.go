package keeper

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/post"
	"harborline.example/voltmesh/internal/wire"
)

// A guest is a friend in its part as an owner, whose facts this node may hold.
type guest struct {
	intake
	asker        uint64 // the last of its boots that asked; parcels of another would change a copy that it has merged
	writtenAt    Ticket // of the last change to its copy
	owed         bool   // a report, once owedAt is durable
	owedAt       Ticket
	oweAt        time.Duration // when one will be, for frames that no other may follow; 0 if never
	class        post.Class
	refusedUntil time.Duration
	page         pageOut
}

// A pageOut is how far a page has been sent.
type pageOut struct {
	id     uint64
	frames int
	last   uint64 // in the office's count
}

func (g *guest) owe(at Ticket, class post.Class) {
	g.owed, g.owedAt, g.class = true, max(g.owedAt, at), class
}

// A shelf is the stored head of one owner's copy.
type shelf struct {
	holding
	round uint64 // counts the copies that were begun; records of earlier rounds go when one ends
	bytes int
}

func decodeShelf(b []byte) shelf {
	r := wire.NewReader(b)
	sh := shelf{readHolding(r), r.Uvarint(), r.Int(math.MaxInt32)}
	if r.Close() != nil {
		return shelf{}
	}
	return sh
}

func (s *Store) shelf(owner identity.Name) shelf {
	return decodeShelf(s.Get(holdingKeys + string(owner)))
}

func (s *Store) putShelf(owner identity.Name, sh shelf) {
	s.heldBytes += sh.bytes - s.shelf(owner).bytes
	s.Put(holdingKeys+string(owner), binary.AppendUvarint(binary.AppendUvarint(sh.append(nil), sh.round), uint64(sh.bytes)))
}

// A held record is stored with the round and the mark of the parcel that brought it.
func decodeHeld(b []byte) (round uint64, at mark, sealed []byte) {
	r := wire.NewReader(b)
	return r.Uvarint(), readMark(r), r.Rest()
}

func heldSize(value []byte) int {
	if value == nil {
		return 0
	}
	return len(value) + recordOverhead
}

func copyPrefix(owner identity.Name) string { return copyKeys + string(owner) + "/" }

func (s *Store) owners() (names []identity.Name) {
	for key := range s.Scan(holdingKeys, "") {
		names = append(names, identity.Name(key[len(holdingKeys):]))
	}
	return names
}

func (s *Store) openHoldings(damaged bool) {
	for _, owner := range s.owners() {
		sh := s.shelf(owner)
		s.heldBytes += sh.bytes
		if damaged {
			s.spoil(owner, sh)
		}
	}
}

// spoil marks a copy that has missed something. It no longer vouches for its owner's history, and the owner,
// seeing a place that it never made, starts a new one.
func (s *Store) spoil(owner identity.Name, sh shelf) {
	sh.whole, sh.refilling, sh.place.serial = false, false, 0
	s.putShelf(owner, sh)
}

// doubtHoldings is for a disk that turns out to be old. The copies on it are too, unless their owners have since written
// to them. An owner that is catching up may be about to trust one, so it is told.
func (s *Store) doubtHoldings() {
	for _, f := range s.friends {
		if sh := s.shelf(f.name); f.guest.writtenAt == 0 && (sh.whole || sh.refilling) {
			if s.spoil(f.name, sh); f.guest.asker != 0 {
				f.guest.owe(s.Ticket(), post.Upkeep)
			}
		}
	}
}

// refuseGuests drops friends' parcels from a batch that failed. Their owners are told no, so they must not be
// written later.
func (s *Store) refuseGuests() {
	for _, f := range s.friends {
		if f.guest.writtenAt > s.durable {
			f.guest.writtenAt = 0
			s.unstage(copyPrefix(f.name))
			s.spoil(f.name, decodeShelf(s.disk.Get(holdingKeys+string(f.name))))
		}
	}
}

func (s *Store) evictStrangers() {
	for _, owner := range s.owners() {
		if s.friend(owner) == nil {
			s.sweep(owner, math.MaxUint64, nil)
			s.heldBytes -= s.shelf(owner).bytes
			s.Delete(holdingKeys + string(owner))
		}
	}
}

// sweep deletes an owner's durable records from before that round, unless they are spared. It returns their size.
func (s *Store) sweep(owner identity.Name, round uint64, spared map[string]int) (freed int) {
	for key, value := range s.Scan(copyPrefix(owner), "") {
		if r, _, _ := decodeHeld(value); r < round {
			if _, ok := spared[key]; !ok {
				s.Delete(key)
				freed += heldSize(value)
			}
		}
	}
	return freed
}

func (s *Store) onRoster(f *friend, r roster) {
	old := s.shelf(f.name)
	sh := old
	if r.version > sh.version {
		sh.version, sh.keeper, sh.friends = r.version, r.keeper, r.friends
	}
	if r.release.boot != 0 && r.release == sh.place && f.guest.writtenAt <= s.durable {
		s.sweep(f.name, math.MaxUint64, nil)
		sh.place, sh.whole, sh.refilling, sh.bytes = place{}, false, false, 0
		f.guest.writtenAt = s.building
	}
	if sh != old {
		s.putShelf(f.name, sh)
	}
	f.guest.owe(s.Ticket(), post.Upkeep)
}

func (s *Store) applyParcel(now time.Duration, f *friend, sh shelf, p parcel, to place) {
	if p.begins {
		sh.round, sh.whole, sh.refilling = sh.round+1, false, sh.whole || sh.refilling
	}
	var changes batch
	prefix, stamp := copyPrefix(f.name), to.mark.append(binary.AppendUvarint(nil, sh.round))
	for _, rec := range p.records {
		var c change
		c.Key = prefix + string(rec.slot[:])
		if len(rec.sealed) > 0 {
			c.Value = append(stamp[:len(stamp):len(stamp)], rec.sealed...)
		}
		changes.add(c)
	}
	for _, c := range changes.changes {
		sh.bytes += heldSize(c.Value) - heldSize(s.Get(c.Key))
	}
	if sh.bytes > quota {
		f.guest.refusedUntil = now + refusalPeriod
		return
	}
	if p.ends {
		sh.bytes -= s.sweep(f.name, sh.round, changes.index)
		sh.whole, sh.refilling = true, false
	}
	for _, c := range changes.changes {
		s.Put(c.Key, c.Value)
	}
	sh.place, sh.bytes = to, max(0, sh.bytes)
	s.putShelf(f.name, sh)
	f.guest.writtenAt = s.Ticket()
}

// answerGuest sends the report that is owed. It speaks only of what is durable.
func (s *Store) answerGuest(now time.Duration, f *friend) {
	g := &f.guest
	if g.oweAt != 0 && s.due(now, g.oweAt) {
		g.owed = true
	}
	// Behind a slow sync, frames are acknowledged ahead of it. Otherwise only one window of them would come in each.
	early := g.owedAt > s.durable && !s.failing
	if !g.owed || early && (s.syncTime < ackDelay || g.unreported < framesPerAck || !g.heeds(g.parcelBoot)) {
		return
	}
	s.serial++
	r := report{
		owner: cmp.Or(g.asker, f.boot), serial: s.serial, holding: decodeShelf(s.disk.Get(holdingKeys + string(f.name))).holding,
		refusing: s.failing || now < g.refusedUntil, parcels: g.progress(),
	}
	staged := s.shelf(f.name)
	r.whole, r.refilling = r.whole && staged.whole, r.refilling && (staged.refilling || staged.whole)
	g.owed, g.oweAt, g.unreported = early, 0, 0
	s.office.Send(now, f.name, g.class, r.append(s.header(kindReport)))
}

// onPull sends a window of frames of one page. The page is built afresh each time, so none is kept in memory.
func (s *Store) onPull(now time.Duration, f *friend, p pull) {
	var pg page
	prefix, size, scanned := copyPrefix(f.name), 0, 0
	for key, value := range s.Scan(prefix, prefix+string(p.from[:])) {
		at := readSlot(wire.NewReader([]byte(key[len(prefix):])))
		if scanned++; size >= pageSize || scanned > pageScan {
			pg.more, pg.next = true, at
			break
		}
		if _, m, sealed := decodeHeld(value); p.since.boot == 0 || m.boot == p.since.boot && m.ticket > p.since.ticket {
			pg.records = append(pg.records, record{at, sealed})
			size += len(value)
		}
	}
	whole := pg.encode()
	id := uint64(p.serial)<<32 | uint64(crc32.ChecksumIEEE(whole))
	if p.frame >= frameCount(whole) {
		p.frame = 0
	}
	out := &f.guest.page
	if _, gone := s.office.Carried(f.name); out.id != id || gone >= out.last {
		*out = pageOut{id: id}
	}
	// While frames of the last window wait for the link, a pull that is repeated only moves the window on.
	for out.frames = max(out.frames, p.frame); out.frames < min(frameCount(whole), p.frame+frameWindow); out.frames++ {
		s.office.Send(now, f.name, post.Upkeep, appendFrame(s.header(kindPage), id, whole, out.frames))
		out.last, _ = s.office.Carried(f.name)
	}
}
