package keeper

import (
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// A mark is a point in a node's history: all that a boot started with, and its changes up to a ticket.
type mark struct {
	boot   uint64
	ticket Ticket
}

func (m mark) append(b []byte) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(b, m.boot), uint64(m.ticket))
}

func readMark(r *wire.Reader) mark { return mark{r.Uint64(), Ticket(r.Uvarint())} }

// A ledger says how far the disk has come, so that a restart need neither fetch nor resend a whole copy.
// It is written with every batch that changes a fact.
type ledger struct {
	boots     []mark   // whose history this disk has, each with its last change; the writer is last
	base      mark     // a whole copy from here on lacks only the keys in the change log
	logged    []string // those keys; only on disk
	version   uint64   // of the roster
	keepers   int      // in the roster
	hadKeeper bool
	alone     bool // there was no keeper, so the disk alone may have confirmed the logged changes
	suspect   bool // the disk was found empty or damaged, and the user has not yet written down what follows
	dirty     bool
}

func (l *ledger) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(l.boots)))
	for _, m := range l.boots {
		b = m.append(b)
	}
	b = binary.AppendUvarint(l.base.append(b), uint64(len(l.logged)))
	for _, key := range l.logged {
		b = wire.AppendBytes(b, key)
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, l.version), uint64(l.keepers))
	return wire.AppendBool(wire.AppendBool(wire.AppendBool(b, l.hadKeeper), l.alone), l.suspect)
}

func decodeLedger(b []byte) (l ledger, err error) {
	r := wire.NewReader(b)
	for range r.Int(maxLedgerBoots) {
		l.boots = append(l.boots, readMark(r))
	}
	l.base = readMark(r)
	for range r.Int(maxLedgerKeys) {
		l.logged = append(l.logged, string(r.Bytes(len(b))))
	}
	l.version, l.keepers, l.hadKeeper, l.alone, l.suspect = r.Uvarint(), r.Int(wantedKeepers), r.Bool(), r.Bool(), r.Bool()
	return l, r.Close()
}

// find returns the position of a boot in the ledger, or -1.
func (l *ledger) find(boot uint64) int {
	return slices.IndexFunc(l.boots, func(m mark) bool { return m.boot == boot })
}

// covers reports whether the disk has all that a copy at that mark has.
func (l *ledger) covers(m mark) bool {
	i := l.find(m.boot)
	return m.boot == 0 || i >= 0 && m.ticket <= l.boots[i].ticket
}

// absorb records that a whole copy at that mark has been merged.
func (l *ledger) absorb(m mark) {
	if i := l.find(m.boot); i >= 0 {
		l.boots[i].ticket = max(l.boots[i].ticket, m.ticket)
		return
	}
	own := len(l.boots) - 1
	if l.base.boot != l.boots[own].boot {
		l.base = mark{} // the change log does not say how that copy differs from this disk
	}
	l.boots = slices.Insert(l.boots, own, m)[max(0, own+2-maxLedgerBoots):]
}

// reachesBase reports whether the change log brings a whole copy at that mark up to date.
func (l *ledger) reachesBase(m mark) bool {
	i, base := l.find(m.boot), l.find(l.base.boot)
	return base >= 0 && (i > base || i == base && m.ticket >= l.base.ticket)
}

func (s *Store) openLedger(damaged bool) {
	l, err := decodeLedger(s.disk.Get(ledgerKey))
	if err != nil {
		l = ledger{suspect: true}
	}
	if damaged {
		l = ledger{suspect: true, hadKeeper: true, version: l.version, dirty: true}
	}
	for _, key := range l.logged {
		s.log.add(0, 1, key, len(key)+len(s.disk.Get(key))+recordOverhead)
	}
	s.recall = recall{History: History{Behind: l.suspect}, hadKeeper: l.hadKeeper, version: l.version, quorumAt: wire.Never}
	if !l.alone {
		s.recall.lastKeys = l.logged
	}
	l.logged = nil
	l.boots = append(l.boots[max(0, len(l.boots)+1-maxLedgerBoots):], mark{s.boot, 1})
	s.ledger, s.log.head = l, 1
}

func (s *Store) stageLedger() {
	s.ledger.dirty = false
	own := &s.ledger.boots[len(s.ledger.boots)-1]
	if s.staged.factBytes > 0 {
		own.ticket = s.building
	}
	l := s.ledger
	l.logged, l.alone = s.log.keysAfter(0), s.keepers == 0
	for _, c := range s.staged.changes {
		if c.fact {
			l.logged = append(l.logged, c.Key)
		}
	}
	if len(l.logged) > maxLedgerKeys {
		l.base, l.logged = *own, nil
	}
	s.stage(ledgerKey, l.append(nil), false)
}

// A changeLog lists the facts that are durable here and that some keeper may lack.
type changeLog struct {
	entries []logEntry
	bytes   int
	added   int    // bytes, with those that have left it
	head    Ticket // of the last change, even if it has left the log
}

type logEntry struct {
	before Ticket // the last that was durable without it; batches that failed in between are part of its own
	ticket Ticket
	key    string
	size   int
}

func (l *changeLog) add(before, ticket Ticket, key string, size int) {
	l.entries = append(l.entries, logEntry{before, ticket, key, size})
	l.bytes, l.added, l.head = l.bytes+size, l.added+size, ticket
}

// addedThrough is what added was after that ticket.
func (l *changeLog) addedThrough(ticket Ticket) int {
	n := l.added
	for i := len(l.entries) - 1; i >= 0 && l.entries[i].ticket > ticket; i-- {
		n -= l.entries[i].size
	}
	return n
}

// keysAfter returns the keys that changed after that ticket, each once.
func (l *changeLog) keysAfter(ticket Ticket) (keys []string) {
	for _, e := range l.entries {
		if e.ticket > ticket {
			keys = append(keys, e.key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// trimLog forgets the changes up to that ticket.
func (s *Store) trimLog(through Ticket) {
	l := &s.log
	for len(l.entries) > 0 && l.entries[0].ticket <= through {
		s.ledger.base = mark{s.boot, l.entries[0].ticket}
		l.bytes -= l.entries[0].size
		l.entries = l.entries[1:]
	}
	if len(l.entries) == 0 {
		l.entries = nil
	}
}
