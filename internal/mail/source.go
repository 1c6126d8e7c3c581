package mail

import (
	"bytes"
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/keeper"
	"harborline.example/voltmesh/internal/wire"
)

// A source is all that a destination remembers of one sender. It is written in the same batch as the inbox entries.
type source struct {
	current bootID // the one stream that mail is taken from
	writer  bootID // the boot of this node that made it current
	forgot  bootID // streams up to this one may have been dropped from the list
	streams []inflow
}

// An inflow is a stream as its destination sees it.
type inflow struct {
	boot bootID
	progress
	runs    []run
	settled uint64 // the gaps below it were settled at the sender, perhaps as delivered by a boot that is lost
}

func (s *source) encode() []byte {
	b := binary.AppendUvarint(s.forgot.append(s.writer.append(s.current.append(nil))), uint64(len(s.streams)))
	for _, in := range s.streams {
		b = binary.AppendUvarint(appendRuns(in.progress.append(in.boot.append(b)), in.runs), in.settled)
	}
	return b
}

func decodeSource(b []byte) (source, error) {
	r := wire.NewReader(b)
	s := source{current: readBoot(r), writer: readBoot(r), forgot: readBoot(r)}
	for range r.Int(maxStreams) {
		s.streams = append(s.streams, inflow{readBoot(r), readProgress(r, storedGaps), readRuns(r), readNumber(r)})
	}
	if err := r.Close(); err != nil {
		return source{}, err
	}
	return s, nil
}

func (b *Box) source(name identity.Name) source {
	s, _ := decodeSource(b.store.Get(sourceKeys + string(name))) // absent for a first contact
	return s
}

func (b *Box) putSource(name identity.Name, s *source) {
	for len(s.streams) > maxStreams {
		i := slices.IndexFunc(s.streams, func(in inflow) bool { return in.boot != s.current })
		spare := func(in inflow) bool {
			return in.boot != s.current && !slices.ContainsFunc(in.runs, func(r run) bool { return r.overrules })
		}
		if !b.history.Final { // a friend may yet bring back what such runs overrule
			i = max(i, slices.IndexFunc(s.streams[:maxStreams/2], spare))
		}
		s.forgot = max(s.forgot, s.streams[i].boot)
		s.streams = slices.Delete(s.streams, i, i+1)
	}
	if key, value := sourceKeys+string(name), s.encode(); !bytes.Equal(value, b.store.Get(key)) {
		b.store.Put(key, value)
	}
}

func (s *source) find(boot bootID) *inflow {
	for i := range s.streams {
		if s.streams[i].boot == boot {
			return &s.streams[i]
		}
	}
	return nil
}

// admit returns the record of a request's stream, and makes that stream current if it has the right. It returns nil
// for a stream that may have been forgotten, and for an aside that would push another out.
//
// A stream takes over if it is the first, if its id proves it later than the current one, or if it names the current
// one. None of these can be replayed, because a stream that has been current is listed or forgotten.
func (s *source) admit(q *request, self bootID) *inflow {
	in := s.find(q.stream)
	named := !q.aside && q.replaces != 0 && q.replaces == s.current
	if in == nil && q.stream <= s.forgot && (!q.live || !named) || in == nil && q.aside && len(s.streams) >= maxStreams {
		return nil
	}
	if !q.aside && s.current != q.stream && (s.current == 0 || named || in == nil && s.current.precedes(q.stream)) {
		s.current, s.writer = q.stream, self
	}
	if in == nil {
		s.streams = append(s.streams, inflow{boot: q.stream, progress: progress{next: 1}})
		in = &s.streams[len(s.streams)-1]
	}
	return in
}

// merge joins a record from another disk.
func (s *source) merge(other *source, self bootID) {
	if s.current != other.current {
		// A record that lists the other's current stream has moved on from it. If both or neither do, the later wins.
		weMoved, theyMoved := s.find(other.current) != nil, other.find(s.current) != nil
		later := other.writer > s.writer || other.writer == s.writer && other.current > s.current
		if s.current == 0 || s.writer != self && (theyMoved && !weMoved || theyMoved == weMoved && later) {
			s.current, s.writer = other.current, other.writer
		}
	}
	// A stream that one side lacks and may have forgotten has gone further than the other side's record shows.
	s.streams = slices.DeleteFunc(s.streams, func(in inflow) bool {
		return in.boot <= other.forgot && in.boot != s.current && other.find(in.boot) == nil
	})
	for _, theirs := range other.streams {
		if ours := s.find(theirs.boot); ours != nil {
			ours.absorb(&theirs)
		} else if theirs.boot > s.forgot || theirs.boot == s.current {
			s.streams = append(s.streams, theirs)
		}
	}
	s.forgot = max(s.forgot, other.forgot)
}

// doubtSources is for a damaged disk, where an entry may have outlived its source record, or the other way round.
// The keepers bring the records back, or else a new era begins.
func (b *Box) doubtSources() {
	for key := range b.store.Scan(sourceKeys, "") {
		b.store.Delete(key)
	}
	b.forgetClosed()
	b.forgetUnseen()
	b.store.Put(damagedKey, []byte{1})
}

// rebuildSources adds what the surviving entries prove, once the keepers have been heard.
//
// A complete history has the record of every entry that was ever shown. So entries beyond a hole that it lacks
// never were, and they go: their senders still hold them, and the lost one can then arrive again in its turn.
//
// Other entries that it lacks may be at no keeper. They are written again, so that no keeper learns that they were
// taken without getting them too.
//
// Until every friend has answered, one may yet say what came before an entry. So those beyond a hole are withheld, and
// nothing is guessed while a copy is coming in. Such entries are left for a later call.
func (b *Box) rebuildSources(h keeper.History) {
	if !h.Fetching {
		b.weighHearsay()
	}
	if b.mergedEntries && b.lacksRecord() {
		b.store.Put(damagedKey, []byte{1})
	}
	if b.mergedEntries = b.mergedEntries && h.Fetching; b.store.Get(damagedKey) == nil {
		return
	}
	complete, unfinished := b.sure(h), false
	b.strays = map[position]bool{}
	last, room := map[bootID]uint64{}, receiveBacklog
	for key, value := range b.records(inboxKeys) {
		at := positionOfKey(key, inboxKeys)
		e, err := decodeEntry(value)
		src := b.source(e.from)
		in := src.find(e.id.boot)
		recorded := in == nil && e.id.boot <= src.forgot || in != nil && e.number < in.next && in.verdict(e.number) != refused
		stray := !recorded && at.n > last[at.boot]+1 && !covers(b.acked[at.boot], at.n-1) && !covers(b.acked[at.boot], at.n)
		if stray && !complete && !h.Final && e.from != b.name {
			b.strays[at], unfinished = true, true
			continue
		}
		if stray && complete {
			b.countEntry(value, -1)
			b.store.Delete(key)
			continue
		}
		if last[at.boot] = at.n; err != nil {
			continue
		}
		if !recorded && room > 0 { // there is more only if no keeper has been heard
			b.store.Put(key, value)
			room -= len(value) + messageOverhead
		}
		proved := progress{next: 1}
		proved.take(e.number)
		// No sender could ask again for a letter to this node, whose repeat would pass for a twin of what the disk has lost.
		if !complete && (e.from != b.name || !h.Complete) && e.number > 1 && (in == nil || in.next < e.number) {
			if h.Fetching && !h.Complete && e.from != b.name {
				unfinished = true
				continue
			}
			proved = progress{floor: e.number, next: e.number + 1} // those before it may have been read and freed
		}
		src.merge(&source{current: e.id.boot, writer: at.boot, streams: []inflow{{boot: e.id.boot, progress: proved}}}, b.self.boot)
		b.putSource(e.from, &src)
		if e.from == b.name { // the entry may be all that is left of its letter
			b.rememberTag(at, e.from, e.tag, e.place())
		}
	}
	if !unfinished {
		b.store.Delete(damagedKey)
	}
}

// lacksRecord reports whether some entry could be taken again. A damaged keeper may bring one back without its record.
func (b *Box) lacksRecord() bool {
	for _, value := range b.records(inboxKeys) {
		if e, err := decodeEntry(value); err == nil && b.unrecorded(e) {
			return true
		}
	}
	return false
}

func (b *Box) unrecorded(e entry) bool {
	src := b.source(e.from)
	in := src.find(e.id.boot)
	return in == nil && e.id.boot > src.forgot || in != nil && in.verdict(e.number) == undecided
}

func (b *Box) mergeSource(key string, value []byte) {
	if theirs, err := decodeSource(value); err == nil {
		name := identity.Name(key[len(sourceKeys):])
		ours := b.source(name)
		ours.merge(&theirs, b.self.boot)
		b.putSource(name, &ours)
	}
}
