package maillog

import (
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A purge takes dead records off the disk, however few they are. The disk sets apart all that it has, a round of trims
// replaces that, and the disk then destroys it. One record asks for this and another says that it is done. A boot
// that finds only the first begins again.
type purge struct {
	asked, done mark.Mark // the keys of the latest such records
	dead        mark.Mark // the head when this boot last asked
	upTo        mark.Mark // a key: the round that is under way replaces the batches up to it
}

// purgeLulls is how many lulls a purge waits for. Its trims are all full, and one lull can pass while a letter waits for the last of them.
const purgeLulls = 4

func (p *purge) owed() bool { return p.done.Less(p.asked) }

func (p *purge) underWay() bool { return !p.upTo.None() }

// Purge has all that is dead at the next Flush removed from the node's disk, and dropped by its friends. It returns
// the key of the record that keeps this duty.
func (l *Log) Purge(now time.Duration) mark.Mark {
	p := &l.trimmer.purge
	if !p.owed() {
		p.asked = l.Append(now, []byte{batch.KindPurge}).Mark
	}
	p.dead, p.upTo, l.joined = l.row.Head, mark.Mark{}, false
	return p.asked
}

func (t *trimmer) replayPurge(record Record) {
	switch p := &t.purge; record.Data[0] {
	case batch.KindPurge:
		p.asked = mark.Max(p.asked, t.log.Key(record.Mark))
	case batch.KindPurged:
		p.done = mark.Max(p.done, t.log.Key(record.Mark))
	}
}

// advancePurge begins or ends a round. It is called between trims, once the last is Kept.
func (t *trimmer) advancePurge(now time.Duration) {
	p := &t.purge
	if !p.owed() || !t.row.Reached(Durable, p.dead) || !t.log.Room(Urgent, batch.Largest) {
		return
	}
	if !p.underWay() {
		p.upTo, t.disk.Purge = t.row.Head, true
	} else if first, _ := t.log.host.Span(disk.Own); !t.purging() && first >= t.keep {
		p.done, p.upTo, t.disk.Purge = t.log.AppendLazily(now, []byte{batch.KindPurged}).Mark, mark.Mark{}, true
	}
}

// purging reports whether a round has batches left to replace.
func (t *trimmer) purging() bool {
	return t.purge.underWay() && !t.purge.upTo.Less(t.row.Batches[0].Key)
}

// linksAllowPurge reports whether mail could wait for one of its trims, and still be in time.
func (t *trimmer) linksAllowPurge() bool {
	const longest = 10 * time.Second
	return t.copier.TrimTime()/batch.FullSize*time.Duration(min(t.bulk.live(), batch.Largest)) <= longest
}
