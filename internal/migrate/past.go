package migrate

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mailbox"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

var none mark.Mark

// A Past is the index of what an open log has from format 1. It is a [mailbox.Archive].
type Past struct {
	self    identity.Self
	log     *maillog.Log
	behind  mailbox.OwnDesk
	discard func() // the old store
	unread  bool   // a part of it may yet be read
	live    int
	stale   *mark.Set // see Converter

	origins map[letter.Tag][]byte // of each letter that was not settled
	streams map[identity.Name]*format1.Streams
	shown   map[format1.Shown]mark.Mark // each keyed letter that was taken, with the record that says so
	eras    format1.Eras
	doubt   bool

	entries   []*entry // by position
	bytes     int      // of their bodies
	byMark    map[mark.Mark]*entry
	acked     format1.Cursor
	ackKey    mark.Mark // of the latest acknowledgement
	lastSaved []byte    // the part of its cursor that is of format 1
	calls     maillog.Calls

	outcomes    []*outcome // by position
	finals      map[letter.Key]*outcome
	unconfirmed map[string]bool // by id

	conversions []conversion
	latest      conversion
	round       uint64        // the highest of any record
	convertedAt time.Duration // on the log's clock
	kept        []mark.Mark   // the records that say so
}

type entry struct {
	position
	mark mark.Mark
	home maillog.Home
	cost int32
	size int32  // of the body
	tag  uint32 // a hash
	from identity.Name

	late   bool // some round before its own was listed
	passed bool // and still has a later letter of its sender
}

type outcome struct {
	position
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

func hash(tag letter.Tag) uint32 { return crc32.ChecksumIEEE(tag[:]) }

func ours(record maillog.Record) bool {
	return kindPlace <= record.Data[0] && record.Data[0] <= lastKind
}

// roundOf takes the term that first kept a record for its round, if it turned up only after a later conversion.
func (p *Past) roundOf(record maillog.Record) uint64 {
	_, round, _ := readHead(record.Data)
	keptIn, _ := p.log.Past.Late(record.Mark)
	return max(round, uint64(keptIn))
}

// Replay takes one record, and ignores those of other users.
func (p *Past) Replay(record maillog.Record) {
	if !ours(record) {
		return
	}
	kind, _, r := readHead(record.Data)
	round, cost := p.roundOf(record), len(record.Data)+maillog.RecordOverhead
	switch p.round = max(p.round, round); kind {
	case kindPlace:
		put(&p.origins, letter.ReadTag(r), slices.Clone(r.Rest()))
	case kindStreams:
		from, streams := identity.ReadName(r), format1.ReadStreams(r)
		if known := p.streams[from]; known != nil {
			streams.Merge(known)
		}
		put(&p.streams, from, streams)
	case kindShown:
		put(&p.shown, format1.Shown{From: identity.ReadName(r), Tag: format1.Tag(letter.ReadTag(r))}, record.Mark)
	case kindEras:
		p.eras = p.eras.With(format1.ReadEras(r))
	case kindDoubt:
		p.doubt = true
	case kindAcked:
		p.acked, p.ackKey = p.acked.With(format1.ReadCursor(r)), mark.Max(p.ackKey, p.log.Key(record.Mark))
		return
	case kindEntry:
		at, tag, m := readEntry(r)
		p.entries = append(p.entries, &entry{position: position{round, at}, mark: record.Mark, home: record.Home, cost: int32(cost), size: int32(len(m.Body)), tag: hash(tag), from: m.From})
	case kindOutcome:
		p.outcomes = append(p.outcomes, readOutcome(round, r))
	case kindDone:
		p.replayDone(conversion{done: p.log.Key(record.Mark), round: round}, r)
	case kindKept:
		p.kept = append(p.kept, p.log.Key(record.Mark))
	}
	p.live += cost
}

func (p *Past) replayDone(c conversion, r *wire.Reader) {
	p.convertedAt = max(p.convertedAt, wire.Millis(r))
	if c.unnamed = r.Len() == 0; c.unnamed { // format 2 began a new era instead
		p.eras = p.eras.With(format1.EveryEra())
	} else {
		c.sources = readSources(r)
	}
	if p.conversions = append(p.conversions, c); p.latest.done.Less(c.done) {
		p.latest = c
	}
}

// Open builds the lists from what was replayed.
func (p *Past) Open(behind mailbox.OwnDesk) (empty bool) {
	if p.live == 0 && p.ackKey.None() {
		return true
	}
	if p.behind = behind; p.doubt {
		p.eras = format1.Eras{}
	}
	p.log.Use(p)
	p.entries = sortOnce(p.entries, func(a, b *entry) bool { return a.tag == b.tag }, func(e *entry) { p.live -= int(e.cost) })
	p.findLate()
	p.entries = slices.DeleteFunc(p.entries, func(e *entry) bool {
		p.bytes += int(e.size)
		if put(&p.byMark, e.mark, e); p.acked.Passed(e.at) {
			p.free(e)
		}
		return p.byMark[e.mark] == nil
	})
	p.outcomes = sortOnce(p.outcomes, func(a, b *outcome) bool { return a.tag == b.tag }, func(*outcome) {})
	for _, o := range p.outcomes {
		if o.fate == format1.Unconfirmed {
			put(&p.unconfirmed, p.show(o).ID, true)
		} else {
			put(&p.finals, o.tag.Key(), o)
		}
	}
	return false
}

func (p *Past) findLate() {
	highest := map[identity.Name]format1.Position{}
	for _, e := range p.entries {
		e.late = slices.ContainsFunc(p.conversions, func(c conversion) bool { return c.round < e.round })
		if e.passed = e.at.Compare(highest[e.from]) < 0; !e.passed {
			highest[e.from] = e.at
		}
	}
}

// sortOnce puts items in their order. One that is in the log twice stays in its first round.
func sortOnce[I listed](items []I, same func(a, b I) bool, dropped func(I)) []I {
	sorts.Stable(items, func(a, b I) int { return cmp.Or(a.place().at.Compare(b.place().at), a.place().compare(b.place())) })
	once := items[:0]
	for _, item := range items {
		if n := len(once) - 1; n >= 0 && once[n].place().at == item.place().at && (once[n].place() == item.place() || same(once[n], item)) {
			dropped(item)
		} else {
			once = append(once, item)
		}
	}
	sorts.By(once, func(a, b I) int { return a.place().compare(b.place()) })
	return once
}

// Origins implements [mailbox.Archive].
func (p *Past) Origins() map[letter.Tag][]byte { return p.origins }

// Verdict implements [inbox.Archive].
func (p *Past) Verdict(now time.Duration, from identity.Name, item *letter.Item) (v letter.Verdict, known bool) {
	origin, verdict := format1.ReadOrigin(wire.NewReader(item.Origin)), format1.Undecided
	if streams := p.streams[from]; streams != nil {
		verdict = streams.Verdict(origin.Place)
	}
	if verdict == format1.Taken {
		return letter.Taken, p.copyNow(now, item.Tag)
	}
	if _, shown := p.Taken(from, item.Tag); shown { // the inbox goes by that
		return 0, p.copyNow(now, item.Tag)
	}
	// After a loss under the present format, the letter's era decides.
	if owns, claims, spared := p.eras.Owns(origin); !owns && p.log.Era() == 0 {
		switch unheard, heard := p.log.Friends.Unheard(); {
		case claims && unheard <= min(spared, heard) && p.lacksNothing():
		case claims && item.Ask != letter.Cancel:
			return 0, false
		default:
			return letter.Unknown, true
		}
	}
	return [...]letter.Verdict{format1.Refused: letter.Refused, format1.Forgotten: letter.Unknown}[verdict], true
}

// copyNow writes an entry once more if it has no copy yet. Its sender is about to be told that it is delivered, and
// format 1 may have had no time to copy it. It reports false if there is no room.
func (p *Past) copyNow(now time.Duration, tag letter.Tag) (ok bool) {
	if p.copied() {
		return true
	}
	wanted := hash(tag)
	for _, e := range p.entries {
		if e.tag != wanted || p.log.Copier.Copied(e.home) {
			continue
		}
		data := p.log.Read(e.home, e.mark)
		if data == nil || !p.log.Room(maillog.Small, len(data)) {
			return false
		}
		p.log.Append(now, inRound(e.round, bare(data)))
	}
	return true
}

// Taken implements [inbox.Archive].
func (p *Past) Taken(from identity.Name, tag letter.Tag) (record mark.Mark, taken bool) {
	record, taken = p.shown[format1.Shown{From: from, Tag: format1.Tag(tag)}]
	return record, taken
}

func (p *Past) free(e *entry) {
	delete(p.byMark, e.mark)
	p.live, p.bytes = p.live-int(e.cost), p.bytes-int(e.size)
}

// Live implements [maillog.User].
func (p *Past) Live() int { return p.live + 1<<10 } // and the acknowledgement

// Carry implements [maillog.User].
func (p *Past) Carry(record maillog.Record) []byte {
	if !ours(record) {
		return nil
	}
	kind, round, _ := readHead(record.Data)
	switch {
	case kind == kindAcked && p.log.Key(record.Mark) == p.ackKey:
		return p.acked.Append([]byte{kindAcked})
	case kind == kindEntry && p.byMark[record.Mark] != nil:
		p.byMark[record.Mark].home = record.Home
	case kind == kindAcked || kind == kindEntry:
		return nil
	}
	if late := p.roundOf(record); late != round && kind != kindPlace { // the log will forget that
		return inRound(late, bare(record.Data))
	}
	return record.Data
}

// copied reports whether friends have had the latest conversion.
func (p *Past) copied() bool { return slices.ContainsFunc(p.kept, p.latest.done.Less) }

// encodeDone is the last record of a conversion.
func (p *Past) encodeDone(now time.Duration, round uint64, read sources) []byte {
	at := cmp.Or(p.convertedAt, p.log.Clock(now))
	return inRound(round, read.append(wire.AppendMillis([]byte{kindDone}, at)))
}

// Advance does what is due. The old store goes once friends have the conversion, or sooner if it is in the way of mail.
func (p *Past) Advance(now time.Duration) {
	p.calls.Answer(p.log)
	// Readers now pass whatever a loss has taken and nothing at hand brought back. So that must come in a new round.
	if p.latest.done.None() || p.latest.done.Term < p.log.Era() {
		p.Replay(p.log.Append(now, p.encodeDone(now, p.round, sources{})))
	}
	if !p.copied() && p.log.Import.CopiedThrough(p.latest.done) {
		p.Replay(p.log.Append(now, []byte{kindKept}))
	}
	if p.copied() || p.log.Friends.Heard() && !p.log.Failing() && !p.log.Room(maillog.Urgent, 0) {
		p.discard()
	}
}

// Close answers the calls that still wait.
func (p *Past) Close() { p.calls.Abandon() }

// Bytes implements [inbox.Archive].
func (p *Past) Bytes() int { return p.bytes }

// Unread counts the entries that are not acknowledged.
func (p *Past) Unread() int { return len(p.entries) }
