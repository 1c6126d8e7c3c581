package maillog

import (
	"time"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/maillog/local"
	"harborline.example/voltmesh/internal/mail/maillog/past"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// An Import lets a log be filled from another store before its users have it.
type Import struct {
	log      *Log
	parcels  []*batch.Batch // that a catch-up has fetched; the first trim after it drops them
	uncopied mark.Mark      // see batch.Row.SomeKept
}

// Beginning returns the first record of the own log of a node that has a store to import.
func Beginning() []byte { return (&local.State{Importing: true}).Encode() }

// Importing reports whether the log began with [Beginning], and has not been told of the end.
func (im *Import) Importing() bool { return im.log.disk.State.Importing }

// Imported tells it.
func (im *Import) Imported() {
	im.log.disk.State.Importing, im.log.disk.Restate = false, im.log.disk.Restate || im.log.disk.State.Importing
}

// A Copy is the parcels that were fetched from one friend.
type Copy struct {
	Marks   mark.Set
	Parcels []func() []byte
}

// Fetched returns the copies that are on the node's disk.
func (im *Import) Fetched() (copies []Copy) {
	holders := map[uint32]int{}
	for _, b := range im.parcels {
		if _, known := holders[b.Boot]; !known {
			holders[b.Boot], copies = len(copies), append(copies, Copy{})
		}
		c := &copies[holders[b.Boot]]
		c.Marks.Add(b.Run)
		c.Parcels = append(c.Parcels, func() []byte { return im.log.disk.Body(b) })
	}
	return copies
}

// CopiedThrough reports whether a mark is Kept, and friends have every batch that is. No mark stands in for one.
func (im *Import) CopiedThrough(m mark.Mark) bool {
	return im.log.row.Reached(Kept, m) && !im.log.row.SomeKept(&im.uncopied, func(b *batch.Batch) bool { return !im.log.Copier.Copied(b.Home()) })
}

// AppendLater adds a record of which friends have parcels. So a mark stands in for its batch at once, and that is copied
// behind all new ones. The record gets a new mark, or one that [Import.Reserve] has returned.
func (im *Import) AppendLater(now time.Duration, reserved mark.Mark, data []byte) Record {
	if b := im.log.disk.Filling; b == nil || !b.Later || !im.log.joined && len(b.Body) >= batch.FullSize {
		im.log.disk.Filling = nil
		im.log.Append(now, []byte{batch.KindLater}).Home.Batch.Later = true
	}
	if reserved.None() {
		im.log.Join()
		return im.log.Append(now, data)
	}
	b := im.log.disk.Filling
	im.log.grow(b, batch.AppendRecord(b.Body, reserved, b.Mark, data))
	im.log.joined = false
	return Record{Mark: reserved, Data: data, Home: b.Home()}
}

// Reserve keeps the mark after the last one for a record that is written later, as if that had been carried forward.
func (im *Import) Reserve(now time.Duration) mark.Mark {
	im.log.Join()
	return im.log.Append(now, []byte{batch.KindTick}).Mark
}

// WrittenAt is the time of day at which a record came to lie where it does, or zero if that was not believable.
func (im *Import) WrittenAt(home Home) time.Time {
	if wall := batch.ReadHeader(wire.NewReader(im.log.disk.Body(home.Batch)), home.Batch.Mark).Wall; wire.Plausible(wall) {
		return wall
	}
	return time.Time{}
}

// Written reports whether all that was appended is Durable. It then frees the bodies, which are on the disk.
func (im *Import) Written() bool {
	if !im.log.disk.Idle() {
		return false
	}
	for i := len(im.log.row.Batches) - 1; i >= 0 && im.log.row.Batches[i].Body != nil; i-- {
		im.log.row.Batches[i].Body = nil
	}
	return true
}

// WindClock sets an empty log's clock to that reading, so that it can tell of times before the log began.
func (im *Import) WindClock(now, reading time.Duration) {
	if len(im.log.row.Batches) == 0 {
		im.log.atBoot += max(0, reading-im.log.Clock(now))
	}
}

// CaughtUp reports whether the log has ever caught up.
func (im *Import) CaughtUp() bool { return im.log.row.Head.Term > past.Doubtful }

// OwnRoom reports whether the node's disk has room for that much. It may take nearly all of the reserve, which comes
// back when the imported store goes.
func (im *Import) OwnRoom(size int) bool {
	const margin = 32 << 10
	r := im.log.host.Room()
	return !im.log.disk.Failing() && r.Free+r.Reserve >= int64(im.log.disk.Unsynced()+size+margin)
}
