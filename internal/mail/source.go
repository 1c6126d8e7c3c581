package mail

import (
	"bytes"
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/identity"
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
		// A record that lists the other's current stream has moved on from it. If both or neither do, the later wins:
		// the later stream, if the ids prove that, since a blind writer's id may be lower than an earlier one's.
		weMoved, theyMoved := s.find(other.current) != nil, other.find(s.current) != nil
		later := other.writer > s.writer || other.writer == s.writer && other.current > s.current
		later = s.current.precedes(other.current) || later && !other.current.precedes(s.current)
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

func (b *Box) mergeSource(key string, value []byte) {
	if theirs, err := decodeSource(value); err == nil {
		name := identity.Name(key[len(sourceKeys):])
		ours := b.source(name)
		ours.merge(&theirs, b.self.boot)
		b.putSource(name, &ours)
	}
}
