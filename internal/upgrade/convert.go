package upgrade

import (
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/format1"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mailbox"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// stepSize is how much is written between two syncs, and so about how much is in memory.
	stepSize   = 1 << 20
	retryAfter = time.Second
	// longestAge is that of a letter that format 1 was about to call unknown.
	longestAge = mail.MaxDeadline + 30*24*time.Hour

	converting = "it is converting its mail from format 1"
	noRoom     = "there is no room to convert its mail from format 1"
	unreadable = "its store of format 1 can no longer be read, so restart it"
)

var errUnreadable = errors.New("the store of format 1 can no longer be read")

// Begin fills a new store with what must be there before the node first starts on it: the beginning of its own log, and
// its friends' copies. Each call of add appends to a log.
func Begin(self identity.Name, old *format1.Store, add func(log string, records ...[]byte) error) error {
	for _, owner := range slices.Sorted(maps.Keys(old.Copies)) {
		var records [][]byte
		c, size := old.Copies[owner], 0
		for i := range c.Parcels() {
			parcel := c.Parcel(i)
			if parcel == nil {
				return errUnreadable
			}
			records, size = append(records, keeper.ParcelRecord(self, i, parcel)), size+len(parcel)
			if size < stepSize && i+1 < c.Parcels() {
				continue
			}
			if err := add(string(owner), records...); err != nil {
				return err
			}
			records, size = nil, 0
		}
	}
	// A node whose store is damaged gets its new era by catching up.
	return add(disk.Own, maillog.Beginning(old.Damage == "" && old.Doubt()))
}

// Old is a node's own store of format 1.
type Old struct {
	// Read reads it afresh.
	Read func() *format1.Store
	// Discard is called once, when friends have the conversion.
	Discard func()
}

// A Converter appends the mail of format 1 to a log each time that this opens, until friends have had it all. It takes
// the node's own store. If that is gone or damaged, it takes the copies that a catch-up has fetched from friends too.
type Converter struct {
	Self identity.Self
	Log  *maillog.Log
	Old  *Old // or nil
	Wall func() time.Time

	openings int
	tasks    []task // that are left; nil unless the log is held
	written  map[[sha256.Size]byte]bool
}

// A task is some steps of one kind. Each appends a little, and returns how much, or -1 if it has to be tried again.
type task struct {
	next, steps int
	step        func(now time.Duration, i int) (size int)
}

// Importer returns [mailbox.Config.NewImporter] for a node. Old is nil if it has no store of format 1.
func Importer(self identity.Self, old *Old, wall func() time.Time) func(*maillog.Log) mailbox.Importer {
	return func(log *maillog.Log) mailbox.Importer { return &Converter{Self: self, Log: log, Old: old, Wall: wall} }
}

// NewArchive implements [mailbox.Importer].
func (c *Converter) NewArchive() mailbox.Archive { return c.newPast() }

func (c *Converter) newPast() *Past { return &Past{self: c.Self, log: c.Log, discard: c.discard} }

// Made implements [mailbox.Importer].
func (c *Converter) Made(list feed.List, cursor string) bool {
	old, listed := map[feed.List]format1.Feed{feed.Inbox: format1.Inbox, feed.Outcomes: format1.Outcomes}[list]
	_, within := c.newPast().cursor(old, cursor)
	return listed && within
}

// Advance implements [mailbox.Importer].
func (c *Converter) Advance(now time.Duration) (next time.Duration) {
	if c.tasks != nil && (!c.Log.Convertible() || c.openings != c.Log.Openings()) {
		c.end()
	}
	if c.Log.Convertible() && c.openings != c.Log.Openings() {
		c.openings = c.Log.Openings()
		c.plan(now)
	}
	if c.tasks == nil || !c.Log.Written() {
		return wire.Never
	}
	if len(c.tasks) == 0 {
		c.end()
		return wire.Never
	}
	for total := 0; total < stepSize && len(c.tasks) > 0; {
		t := &c.tasks[0]
		if t.next == t.steps {
			*t, c.tasks = task{}, c.tasks[1:]
			continue
		}
		if !c.Log.OwnRoom(total + mail.MaxBody) {
			c.Log.Hold(noRoom)
			return now + retryAfter
		}
		size := t.step(now, t.next)
		if size < 0 {
			c.Log.Hold(unreadable)
			return now + retryAfter
		}
		total, t.next = total+size, t.next+1
	}
	c.Log.Hold(converting)
	return wire.Never
}

func (c *Converter) end() {
	c.tasks, c.written = nil, nil
	c.Log.Hold("")
}

// discard lets the old store go.
func (c *Converter) discard() {
	if old := c.Old; old != nil {
		c.Old = nil
		old.Discard()
	}
}

func (c *Converter) plan(now time.Duration) {
	copies := c.Log.Parcels()
	if c.Old == nil && len(copies) == 0 {
		return
	}
	past, letters, written := c.newPast(), 0, map[[sha256.Size]byte]bool{}
	for record := range c.Log.Replay() {
		past.Replay(record)
		if kind := record.Data[0]; kindPlace <= kind && kind <= kindKept {
			written[sha256.Sum256(record.Data)] = true
		} else if outbox.IsLetter(record) {
			letters++
		}
	}
	if past.kept || !past.done.None() && past.done.Term == c.Log.Term() {
		return
	}
	old := &format1.Store{Damage: "it is gone"}
	if c.Old != nil {
		old = c.Old.Read()
	}
	if old.Damage != "" {
		if c.Log.Distrust(now, "its store of format 1 is damaged") {
			return
		}
		for _, parcels := range copies {
			old.AddCopy(c.Self.Keys, parcels)
		}
	}
	m := old.Mail(c.Self.Certificate.Name, c.Wall(), old.Damage == "")
	c.written = written
	c.planLetters(m.Letters, past, !past.done.None() || letters > len(past.origins))
	c.planPast(m)
	c.Log.WindClock(now, longestAge)
	c.Log.Hold(converting)
}

// planLetters leaves out the letters that the log has had. A letter that would follow a later one is given up, since it
// must not arrive after that. Served says that the node may have accepted new letters.
func (c *Converter) planLetters(letters []format1.Letter, past *Past, served bool) {
	passed := map[identity.Name]bool{}
	var wanted []*format1.Letter
	for i := range slices.Backward(letters) {
		l := &letters[i]
		if _, known := past.origins[tagOf(l.ID)]; known {
			passed[l.To] = true
			continue
		}
		l.GivenUp = l.GivenUp || served || passed[l.To]
		wanted = append(wanted, l)
	}
	slices.Reverse(wanted)
	c.tasks = append(c.tasks, task{steps: len(wanted), step: func(now time.Duration, i int) int {
		l := wanted[i]
		offer := mail.Offer{To: l.To, Body: l.Body.Read(), Deadline: l.Lifetime, Urgent: l.Urgent}
		if offer.Body == nil {
			return -1
		}
		place := c.Log.Append(now, encodePlace(l))
		outbox.Import(now, c.Log, outbox.Imported{Offer: offer, Tag: tagOf(l.ID), Age: l.Age, NeverLeft: l.NeverLeft, Cancelled: l.GivenUp})
		return 2*len(place.Data) + len(offer.Body)
	}})
}

func (c *Converter) planPast(m *format1.Mail) {
	senders := slices.Sorted(maps.Keys(m.Streams))
	c.add(len(senders), func(i int) []byte {
		return m.Streams[senders[i]].Append(wire.AppendBytes([]byte{kindStreams}, senders[i]))
	})
	c.add(len(m.Shown), func(i int) []byte { return encodeShown(m.Shown[i]) })
	c.add(1, func(int) []byte { return m.Acked.Append([]byte{kindAcked}) })
	c.add(len(m.Entries), func(i int) []byte {
		if body := m.Entries[i].Body.Read(); body != nil {
			return encodeEntry(&m.Entries[i], body)
		}
		return nil
	})
	c.add(len(m.Outcomes), func(i int) []byte { return encodeOutcome(&m.Outcomes[i]) })
	c.tasks = append(c.tasks, task{steps: 1, step: func(now time.Duration, _ int) int {
		return len(c.Log.Append(now, wire.AppendMillis([]byte{kindDone}, c.Log.Clock(now))).Data)
	}})
}

// add plans records that are written unless the log has them. Encode returns nil if it fails.
func (c *Converter) add(count int, encode func(i int) []byte) {
	c.tasks = append(c.tasks, task{steps: count, step: func(now time.Duration, i int) int {
		switch data := encode(i); {
		case data == nil:
			return -1
		case c.written[sha256.Sum256(data)]:
			return 0
		default:
			return len(c.Log.Append(now, data).Data)
		}
	}})
}
