// Package keeper makes a node's facts outlive its disk. Two friends, its keepers, hold sealed copies.
//
// A change goes to the node's own disk first and to its keepers second, so a keeper never holds what the disk
// refused, and a keeper that is ahead of the disk proves that the disk is old. At boot the node asks every friend
// what it holds, merges whatever the disk lacks, and works out whether its history is complete.
//
// Every node plays both parts: it owns facts (feed.go, roster.go, recall.go), and holds its friends' (hold.go).
package keeper

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/link"
	disk "harborline.example/voltmesh/internal/olddisk"
	"harborline.example/voltmesh/internal/post"
	"harborline.example/voltmesh/internal/wire"
)

// Config is all that a Store starts with, besides its disk.
type Config struct {
	Secret  identity.Seed // the same at every boot; seals the copies
	Random  identity.Seed // new at every boot
	Friends []identity.Name
	Damaged bool // the disk lost records since the last boot
	// Merge is given each fact that a friend held. It writes the union of that fact and the node's own.
	// Facts may be stale, and come in any order.
	Merge func(key string, value []byte, from Origin)
	// Retract is called if the disk turns out to be from before another boot, which may never have seen the disk's
	// last changes. It is given their keys, and may delete those facts. If it says that it did, every friend's copy
	// is fetched in full, which brings back any that had been confirmed.
	Retract func(keys []string) bool
}

// A Store is a node's disk and its keepers, as one. It is a state machine with no clock or I/O of its own.
//
// Its user waits for a change by taking a [Ticket], and watching [Store.Durable], [Store.Safe] or [Store.Kept].
type Store struct {
	batcher
	office  post.Office
	merge   func(key string, value []byte, from Origin)
	retract func(keys []string) bool
	sealer  sealer
	boot    uint64 // random; ties answers and parcels to this boot
	serial  uint64 // numbers this boot's parcels, pulls and reports

	friends []*friend
	ledger  ledger
	recall  recall
	log     changeLog

	started     Ticket // keepers are fed once this is durable; 0 before Start
	safe, kept  Ticket
	keepers     int
	rosterAt    Ticket        // the roster is announced once this is durable
	rosterSince time.Duration // when it last changed
	lonelySince time.Duration // since when a link has been up with no keeper
	slowness    time.Duration // how long keepers have lately taken to answer
	slowest     link.Fading   // the longest that one has, also if it had been dropped by then
	heldBytes   int
	trace       Trace
	untoldSince time.Duration // since when enough friends to know the roster have been in reach, and do not

	stirred    bool // something happened that the last plan did not see
	next       time.Duration
	advancedAt time.Duration
	wokeAt     time.Duration // from the last pause, or 0
}

// New opens the store on d. It sends nothing before the first Advance.
func New(now time.Duration, config Config, d disk.Disk, office post.Office) (*Store, error) {
	random := rand.NewChaCha8(config.Random)
	s := &Store{
		batcher: batcher{disk: d, durable: 1, building: 2},
		office:  office, merge: config.Merge, retract: config.Retract, sealer: newSealer(config.Secret, random), boot: random.Uint64() | 1,
		lonelySince: wire.Never, untoldSince: wire.Never, rosterSince: now, next: now, advancedAt: now, stirred: true,
	}
	switch version := d.Get(versionKey); {
	case version == nil:
		s.stage(versionKey, []byte{storeVersion}, false)
	case !slices.Equal(version, []byte{storeVersion}):
		return nil, fmt.Errorf("the store has format %x and this program reads format %02x: run a newer voltmesh", version, storeVersion)
	}
	s.openLedger(config.Damaged)
	s.openHoldings(config.Damaged)
	s.SetFriends(now, config.Friends)
	return s, nil
}

// Start lets the store choose keepers. The caller first writes down whether its history is complete, because a
// keeper will vouch for whatever it is given.
func (s *Store) Start() {
	s.ledger.suspect, s.ledger.dirty, s.recall.lastKeys = false, true, nil
	s.started, s.stirred = s.building, true
	if s.recall.Behind && !s.recall.Final {
		// A friend that has not answered may know rosters that the lost disk made. Those must not pass for newer.
		for _, f := range s.friends {
			s.ledger.version = max(s.ledger.version, f.first.version)
		}
		s.ledger.version += rosterLeap
	}
	// What was fetched is at a friend already. If it is much, it goes out again with the old facts, which nothing
	// waits for. The disk's own last changes may be at none.
	if s.recall.Behind && s.log.bytes > pageSize {
		entries := s.log.entries
		s.trimLog(s.durable)
		for _, e := range entries {
			if e.ticket == 1 {
				s.log.add(0, s.log.head, e.key, e.size)
			}
		}
	}
}

// Receive takes a datagram of class Keeping or Upkeep. It reports whether that was well formed and from a friend.
func (s *Store) Receive(now time.Duration, d post.Datagram) bool {
	f := s.friend(d.From)
	m, err := decodeMessage(d.Payload)
	if f == nil || err != nil {
		return false
	}
	s.notePause(now)
	s.stirred = true
	if m.boot != f.boot {
		// It has restarted, perhaps on another disk.
		f.boot, f.report.serial, f.unsure, f.request = m.boot, 0, true, request{}
	}
	switch m.kind {
	case kindReport:
		s.onReport(now, f, m.report)
	case kindPage:
		return s.onPage(now, f, m.frame)
	case kindAsk:
		f.guest.asker = m.boot
		f.guest.owe(f.guest.writtenAt, post.Upkeep)
	case kindRoster:
		s.onRoster(f, m.roster)
	case kindPull:
		s.onPull(now, f, m.pull)
	case kindParcel:
		return s.onParcel(now, f, d, m.frame)
	}
	return true
}

// Synced reports the result of the batch in flight. A batch that failed is tried again, with later changes.
func (s *Store) Synced(now time.Duration, err error) {
	before := s.durable
	for _, c := range s.finish(now, err) {
		if c.fact {
			s.log.add(before, s.durable, c.Key, c.size())
		}
	}
	if s.stirred = true; err != nil {
		s.refuseGuests()
	}
}

// Advance does what is due, apart from writing.
func (s *Store) Advance(now time.Duration) {
	if s.notePause(now); !s.stirred && now < s.next {
		return
	}
	s.stirred, s.next = false, wire.Never
	s.judgeHistory(now)
	for _, f := range s.friends {
		s.watchLink(now, f)
	}
	if s.started != 0 && s.durable >= s.started {
		s.chooseKeepers(now)
	}
	s.confirm(now)
	s.judgeTrace(now)
	for _, f := range s.friends {
		s.answerGuest(now, f)
		s.takeParcels(now, f)
		s.makeRequest(now, f)
		if f.feed != nil {
			s.runFeed(now, f)
		}
	}
}

// Flush starts to write what is staged, as one batch, and returns when Advance and Flush are next needed.
func (s *Store) Flush(now time.Duration) (next time.Duration) {
	next = s.next
	if s.stirred {
		next = now
	}
	if s.inFlight() || len(s.staged.changes) == 0 && !s.ledger.dirty {
		return next
	}
	if now < s.retryAt {
		return min(next, s.retryAt)
	}
	if s.staged.factBytes > 0 || s.ledger.dirty {
		s.stageLedger()
	}
	s.commit(now)
	return next
}

// Safe is the last ticket that is on this node's disk and at all its keepers, or on the disk alone if no friend
// can keep it.
func (s *Store) Safe() Ticket { return s.safe }

// Kept is like Safe, but stands still while no friend is in reach.
func (s *Store) Kept() Ticket { return s.kept }

// Backlog is about how many bytes of facts are not yet safe. Users stop writing when it is high, and never let it
// pass [MaxBacklog].
func (s *Store) Backlog() int {
	n := s.staged.factBytes + s.flight.factBytes
	if s.started != 0 && s.safe < s.durable {
		n += s.log.bytes
	}
	return n
}

// Covered reports whether there are keepers, and they have every fact.
func (s *Store) Covered() bool {
	return s.CopiesWhole() && s.staged.factBytes+s.flight.factBytes+s.log.bytes == 0
}

// Copies is the number of disks that a change goes to.
func (s *Store) Copies() int { return 1 + s.keepers }

// SyncTime is how long the node's disk has lately taken for a batch.
func (s *Store) SyncTime() time.Duration { return s.syncTime }

// HeldBytes is the size of all that is held for friends.
func (s *Store) HeldBytes() int { return s.heldBytes }

// due reports whether that time has come, and asks to be woken then if not.
func (s *Store) due(now, at time.Duration) bool {
	if now < at {
		s.next = min(s.next, at)
	}
	return now >= at
}

// header begins a message.
func (s *Store) header(k kind) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), byte(k)), s.boot)
}
