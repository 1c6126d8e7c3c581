package migrate

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mailbox"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/migrate/format1"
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

// Room is about the free space that the conversion of a store needs.
func Room(old *format1.Store) int64 { return old.Bytes + old.Bytes/16 + 96<<10 }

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
			records, size = append(records, keeper.ParcelRecord(parcelMark(self, c.At, i), parcel)), size+len(parcel)
			if size < stepSize && i+1 < c.Parcels() {
				continue
			}
			if err := add(string(owner), records...); err != nil {
				return err
			}
			records, size = nil, 0
		}
	}
	return add(disk.Own, maillog.Beginning())
}

// Old is a node's own store of format 1.
type Old struct {
	// Read reads it afresh.
	Read func() *format1.Store
	// Discard is called once, when all that could be read is converted and has no more need of it.
	Discard func()
	// Own says that the node's owner has vouched for it.
	Own bool
}

// A Converter sees to it that a log has all the mail of format 1 that is at hand whenever it is open. That is the node's
// own store, and the copies that a catch-up has fetched. If a friend holds a copy that may have more, the log catches up.
type Converter struct {
	Self identity.Self
	Log  *maillog.Log
	Old  *Old // or nil
	Wall func() time.Time

	openings int
	unread   bool  // a part of the old store could not be read, and may yet be
	plan     *plan // of a conversion that is under way
	opening
}

// opening is what is known since the log last opened.
type opening struct {
	past     *Past     // or nil if nobody has needed it yet
	stranger *stranger // that holds the conversion up
	admitted bool
	looks    map[identity.Name]*look
	stale    mark.Set // friends' parcels that add nothing
	served   bool     // the log has been let open
}

// FromFormat1 is the migration that a driver gives its node. Old is nil if it has no store of format 1.
type FromFormat1 struct{ Old *Old }

// Importer makes a [Converter]. Format 1 knew only a name's first keys.
func (f FromFormat1) Importer(self identity.Self, wall func() time.Time) (_ func(*maillog.Log) mailbox.Importer, ownKeys bool) {
	convert := func(log *maillog.Log) mailbox.Importer {
		return &Converter{Self: self, Log: log, Old: f.Old, Wall: wall}
	}
	return convert, f.Old == nil || self.Generation == 0
}

// NewArchive implements [mailbox.Importer].
func (c *Converter) NewArchive() mailbox.Archive {
	c.past = c.newPast()
	return c.past
}

func (c *Converter) newPast() *Past {
	return &Past{self: c.Self, log: c.Log, discard: c.discard, unread: c.unread, stale: &c.stale}
}

// Unwrap implements [mailbox.Importer].
func (c *Converter) Unwrap(list feed.List, text string) (own string, ok bool) {
	old, listed := map[feed.List]format1.Feed{feed.Inbox: format1.Inbox, feed.Outcomes: format1.Outcomes}[list]
	own = c.newPast().parse(old, text).later
	return own, listed && own != text
}

// Advance implements [mailbox.Importer].
func (c *Converter) Advance(now time.Duration) (next time.Duration) {
	if c.plan != nil && (!c.Log.Guard.Writable() || c.openings != c.Log.Guard.Openings()) {
		c.end()
	}
	if c.Log.Guard.Writable() && c.openings != c.Log.Guard.Openings() {
		c.openings, c.opening = c.Log.Guard.Openings(), opening{}
		c.begin(now)
	} else if c.Log.Guard.Writable() && c.stranger != nil && c.admits(now) {
		c.stranger, c.admitted = nil, true
		c.Log.Friends.StopPeeks()
		c.begin(now)
	}
	switch {
	case c.plan == nil:
	case !c.Log.Import.Written():
		if c.Log.Failing() {
			c.Log.Guard.Hold(noRoom)
		}
	case len(c.plan.tasks) > 0:
		trouble := c.plan.advance(now, stepSize)
		if c.Log.Guard.Hold(cmp.Or(trouble, converting)); trouble != "" {
			return now + retryAfter
		}
	default:
		c.Log.Import.Imported()
		c.end()
	}
	if c.Log.Guard.Writable() && c.plan == nil && c.stranger == nil {
		c.checkFriends(now)
	}
	return wire.Never
}

func (c *Converter) end() {
	c.plan = nil
	c.Log.Guard.Hold("")
}

// discard lets the old store go.
func (c *Converter) discard() {
	if old := c.Old; old != nil {
		c.Old = nil
		old.Discard()
	}
}

func (c *Converter) survey() *survey {
	c.past = c.newPast()
	return newSurvey(c.past)
}

// begin plans a conversion, unless one in this term has read all that is at hand.
func (c *Converter) begin(now time.Duration) {
	copies := c.Log.Import.Fetched()
	if c.Old == nil && len(copies) == 0 && !c.Log.Import.Importing() {
		return
	}
	s, old := c.survey(), &format1.Store{Damage: "it is gone"}
	if c.Old != nil {
		old = c.Old.Read()
		c.unread = old.Failure != nil
	}
	if old.Damage != "" && s.latest.done.None() && !c.Log.Import.CaughtUp() {
		c.Log.Guard.Distrust(now, "its store of format 1 is not whole ("+old.Damage+")")
		return
	}
	// What is at hand may be new to the latest conversion, or only to those of this term.
	read, news, lacking := sourcesOf(old), false, false
	note := func(has func(*conversion) bool) {
		news = news || !has(&s.latest)
		lacking = lacking || !slices.ContainsFunc(s.conversions, func(k conversion) bool { return k.done.Term == c.Log.Term() && has(&k) })
	}
	if c.Old != nil {
		note(func(k *conversion) bool { return !k.done.None() && !k.unnamed && k.store == old.Sum })
	}
	var needed []maillog.Copy
	for _, copy := range copies {
		covered := true
		for _, parcels := range copy.Marks {
			note(func(k *conversion) bool { return !k.done.None() && c.byAnyFriend(k.covers, parcels) })
			covered = covered && c.byAnyFriend(read.cover, parcels)
			read.fetched.Add(parcels)
		}
		if !covered {
			needed = append(needed, copy)
		}
	}
	if !lacking {
		c.Log.Import.Imported()
		return
	}
	if !c.admitted {
		if c.stranger = c.newStranger(old, s, copies); c.stranger != nil && !c.admits(now) {
			return
		}
		c.stranger = nil
		c.Log.Friends.StopPeeks()
	}
	s.findLetters()
	needed = c.withoutStale(needed, s)
	var eras []byte // the record, if there is anything to say
	if len(needed) > 0 {
		eras = []byte{kindDoubt}
	} else if old.Damage == "" {
		eras = old.Eras().Append([]byte{kindEras})
	}
	for _, copy := range needed {
		old.AddCopy(c.Self.Keys, copy.Parcels)
	}
	m := old.Mail(c.Self.Certificate.Name, c.Wall(), old.Damage == "" && len(needed) == 0)
	read.generation = m.Generation
	round := s.round
	if news && (round == 0 || slices.ContainsFunc(s.conversions, func(k conversion) bool { return k.round == round })) { // else that one was cut short
		round++
	}
	c.plan = newPlan(now, s, round, m, eras, read)
	c.Log.Import.WindClock(now, longestAge)
	c.Log.Guard.Hold(converting)
}

// byAnyFriend is for fetched parcels, whose holder only their marks tell.
func (c *Converter) byAnyFriend(covers func(identity.Name, mark.Run) bool, parcels mark.Run) bool {
	return covers("", parcels) || slices.ContainsFunc(c.Log.Friends.Names(), func(holder identity.Name) bool { return covers(holder, parcels) })
}
