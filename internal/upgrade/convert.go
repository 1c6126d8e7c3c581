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
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// stepSize is how much is written between two syncs, and so about how much is in memory.
	stepSize   = 1 << 20
	retryAfter = time.Second
	// longestAge is that of a letter that is about to be called unknown.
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
	steps    []step // that are left; nil unless the log is held
	written  map[[sha256.Size]byte]bool
}

// A step appends a little, and returns how much. It returns -1 if it has to be tried again.
type step func(now time.Duration) (size int)

// Advance must follow each [maillog.Log.Advance] at once. It returns when it must next be called, if no write ends before.
func (c *Converter) Advance(now time.Duration) (next time.Duration) {
	if c.steps != nil && (!c.Log.Convertible() || c.openings != c.Log.Openings()) {
		c.end()
	}
	if c.Log.Convertible() && c.openings != c.Log.Openings() {
		c.openings = c.Log.Openings()
		c.plan(now)
	}
	if c.steps == nil || !c.Log.Written() {
		return wire.Never
	}
	if len(c.steps) == 0 {
		c.end()
		return wire.Never
	}
	for total := 0; total < stepSize && len(c.steps) > 0; c.steps = c.steps[1:] {
		if !c.Log.OwnRoom(total + mail.MaxBody) {
			c.Log.Hold(noRoom)
			return now + retryAfter
		}
		size := c.steps[0](now)
		if size < 0 {
			c.Log.Hold(unreadable)
			return now + retryAfter
		}
		total += size
	}
	c.Log.Hold(converting)
	return wire.Never
}

func (c *Converter) end() {
	c.steps, c.written = nil, nil
	c.Log.Hold("")
}

// Discard lets the old store go.
func (c *Converter) Discard() {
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
	past, letters, written := NewPast(c.Self, c.Log), 0, map[[sha256.Size]byte]bool{}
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
	c.planLetters(m.Letters, past, !past.done.None() || letters > len(past.Places))
	c.planPast(m)
	c.Log.WindClock(now, longestAge)
	c.Log.Hold(converting)
}

// planLetters leaves out the letters that the log has had. A letter that would follow a later one is given up, since it
// must not arrive after that. Served says that the node may have accepted new letters.
func (c *Converter) planLetters(letters []format1.Letter, past *Past, served bool) {
	passed := map[identity.Name]bool{}
	for _, l := range slices.Backward(letters) {
		if _, known := past.Places[letter.TagOf(l.ID)]; known {
			passed[l.To] = true
			continue
		}
		l.GivenUp = l.GivenUp || served || passed[l.To]
		c.steps = append(c.steps, func(now time.Duration) int {
			body := l.Body.Read()
			if body == nil {
				return -1
			}
			place := c.Log.Append(now, encodePlace(&l))
			outbox.Inherit(now, c.Log, &l, body)
			return 2*len(place.Data) + len(body)
		})
	}
	slices.Reverse(c.steps)
}

func (c *Converter) planPast(m *format1.Mail) {
	for _, from := range slices.Sorted(maps.Keys(m.Streams)) {
		c.add(func() []byte { return m.Streams[from].Append(wire.AppendBytes([]byte{kindStreams}, from)) })
	}
	for _, s := range m.Shown {
		c.add(func() []byte { return encodeShown(s) })
	}
	c.add(func() []byte { return m.Acked.Append([]byte{kindAcked}) })
	for i := range m.Entries {
		c.add(func() []byte {
			if body := m.Entries[i].Body.Read(); body != nil {
				return encodeEntry(&m.Entries[i], body)
			}
			return nil
		})
	}
	for i := range m.Outcomes {
		c.add(func() []byte { return encodeOutcome(&m.Outcomes[i]) })
	}
	c.steps = append(c.steps, func(now time.Duration) int {
		return len(c.Log.Append(now, wire.AppendMillis([]byte{kindDone}, c.Log.Clock(now))).Data)
	})
}

// add plans a record that is written unless the log has it. Encode returns nil if it fails.
func (c *Converter) add(encode func() []byte) {
	c.steps = append(c.steps, func(now time.Duration) int {
		switch data := encode(); {
		case data == nil:
			return -1
		case c.written[sha256.Sum256(data)]:
			return 0
		default:
			return len(c.Log.Append(now, data).Data)
		}
	})
}
