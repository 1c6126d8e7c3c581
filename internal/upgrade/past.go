package upgrade

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/format1"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mailbox"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

var none mark.Mark

// A Past is the index of what an open log has from format 1. It is a [mailbox.Archive].
type Past struct {
	self    identity.Self
	log     *maillog.Log
	behind  mailbox.Desk
	discard func() // the old store
	live    int

	origins map[letter.Tag][]byte // the stream and the number of each letter that was not settled
	streams map[identity.Name]*format1.Streams
	shown   map[format1.Shown]mark.Mark // each keyed letter that was taken, with the record that says so

	entries []*entry // by position
	byMark  map[mark.Mark]*entry
	acked   format1.Cursor
	ackKey  mark.Mark // of the latest acknowledgement
	calls   maillog.Calls

	outcomes    []*outcome // by position
	finals      map[letter.Key]*outcome
	unconfirmed map[string]bool // by id

	done        mark.Mark     // the latest conversion's last record
	convertedAt time.Duration // on the log's clock
	kept        bool
}

type entry struct {
	at   format1.Position
	mark mark.Mark
	home maillog.Home
	cost int
}

type outcome struct {
	at   format1.Position
	to   identity.Name
	tag  letter.Tag
	fate format1.Fate
}

func put[M ~map[K]V, K comparable, V any](m *M, key K, value V) {
	if *m == nil {
		*m = M{}
	}
	(*m)[key] = value
}

// Replay takes one record, and ignores those of other users.
func (p *Past) Replay(record maillog.Record) {
	kind, r, cost := record.Data[0], wire.NewReader(record.Data[1:]), len(record.Data)+maillog.RecordOverhead
	switch kind {
	case kindPlace:
		put(&p.origins, letter.ReadTag(r), format1.ReadPosition(r).Append(nil))
	case kindStreams:
		from, streams := identity.ReadName(r), format1.ReadStreams(r)
		if known := p.streams[from]; known != nil {
			streams.Merge(known)
		}
		put(&p.streams, from, streams)
	case kindShown:
		put(&p.shown, format1.Shown{From: identity.ReadName(r), Tag: format1.Tag(letter.ReadTag(r))}, record.Mark)
	case kindAcked:
		p.acked, p.ackKey = p.acked.With(format1.ReadCursor(r)), mark.Max(p.ackKey, p.log.Key(record.Mark))
		return
	case kindEntry:
		p.entries = append(p.entries, &entry{format1.ReadPosition(r), record.Mark, record.Home, cost})
	case kindOutcome:
		p.outcomes = append(p.outcomes, readOutcome(r))
	case kindDone:
		p.done, p.convertedAt = mark.Max(p.done, record.Mark), max(p.convertedAt, wire.Millis(r))
	case kindKept:
		p.kept = true
	default:
		return
	}
	p.live += cost
}

// Open builds the lists from what was replayed.
func (p *Past) Open(behind mailbox.Desk) (empty bool) {
	if p.live == 0 && p.ackKey.None() {
		return true
	}
	p.behind = behind
	p.log.Use(p)
	slices.SortStableFunc(p.entries, func(a, b *entry) int { return a.at.Compare(b.at) })
	for i, e := range p.entries {
		if i == 0 || e.at != p.entries[i-1].at {
			put(&p.byMark, e.mark, e)
		}
	}
	p.free()
	slices.SortStableFunc(p.outcomes, func(a, b *outcome) int { return a.at.Compare(b.at) })
	p.outcomes = slices.CompactFunc(p.outcomes, func(a, b *outcome) bool { return a.at == b.at })
	for _, o := range p.outcomes {
		if o.fate == format1.Unconfirmed {
			put(&p.unconfirmed, p.show(o).ID, true)
		} else {
			put(&p.finals, o.tag.Key(), o)
		}
	}
	return false
}

// Origins implements [mailbox.Archive].
func (p *Past) Origins() map[letter.Tag][]byte { return p.origins }

// Verdict implements [inbox.Archive].
func (p *Past) Verdict(from identity.Name, origin []byte) letter.Verdict {
	streams := p.streams[from]
	if streams == nil {
		return 0
	}
	verdicts := [...]letter.Verdict{format1.Taken: letter.Taken, format1.Refused: letter.Refused, format1.Forgotten: letter.Unknown}
	return verdicts[streams.Verdict(format1.ReadPosition(wire.NewReader(origin)))]
}

// Taken implements [inbox.Archive].
func (p *Past) Taken(from identity.Name, tag letter.Tag) (record mark.Mark, taken bool) {
	record, taken = p.shown[format1.Shown{From: from, Tag: format1.Tag(tag)}]
	return record, taken
}

// free drops the entries that are acknowledged, or are in the log twice.
func (p *Past) free() {
	p.entries = slices.DeleteFunc(p.entries, func(e *entry) bool {
		indexed := p.byMark[e.mark] == e
		if indexed && !p.acked.Passed(e.at) {
			return false
		}
		if indexed {
			delete(p.byMark, e.mark)
		}
		p.live -= e.cost
		return true
	})
}

// Live implements [maillog.User].
func (p *Past) Live() int { return p.live + 1<<10 } // and the acknowledgement

// Carry implements [maillog.User].
func (p *Past) Carry(record maillog.Record) []byte {
	switch kind := record.Data[0]; {
	case kind == kindAcked && p.log.Key(record.Mark) == p.ackKey:
		return p.acked.Append([]byte{kindAcked})
	case kind == kindEntry && p.byMark[record.Mark] != nil:
		p.byMark[record.Mark].home = record.Home
	case kind < kindPlace || kind > kindKept || kind == kindAcked || kind == kindEntry:
		return nil
	}
	return record.Data
}

// Advance does what is due. Once friends have the conversion, the old store goes.
func (p *Past) Advance(now time.Duration) {
	p.calls.Answer(p.log)
	if !p.kept && !p.done.None() && p.log.Reached(maillog.Kept, p.done) {
		p.kept = true
		p.log.Append(now, []byte{kindKept})
	}
	if p.kept {
		p.discard()
	}
}

// Close answers the calls that still wait.
func (p *Past) Close() { p.calls.Abandon() }

// Unread counts the entries that are not acknowledged.
func (p *Past) Unread() int { return len(p.entries) }
