package state

import (
	"iter"
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
)

// The start of a long value is logged in chunks, each in a small batch, so that mail can pass between them on a link and
// in a trim. They count for nothing until the row's own record follows. If their copies would still hold up mail, the
// change waits until they have been sent ahead: see [copies.Stage].

// stagedPiece is a quarter of a chunk.
const stagedPiece = MaxReservedValue / 4

func chunksOf(value []byte) int { return max(0, len(value)-1) / MaxReservedValue }

// chunks yields those of a change, each with the index of its Put.
func (c *Change) chunks() iter.Seq2[int, *chunkRecord] {
	return func(yield func(int, *chunkRecord) bool) {
		for i, put := range c.Put {
			for n := range chunksOf(put.Value) {
				if !yield(i, &chunkRecord{put.stored(), put.Table.Class, put.Value[n*MaxReservedValue:][:MaxReservedValue]}) {
					return
				}
			}
		}
	}
}

// begin starts a change at once, or when its chunks have been staged.
func (s *Store) begin(now time.Duration, p *pending) {
	s.waiting = append(s.waiting, p)
	copied := 0
	for _, c := range p.chunks() {
		if c.class != Local {
			copied += len(c.data)
		}
	}
	if copied == 0 || s.admit(&p.Change) != nil || !s.log.Copier.Forecast(now, copied).Staged {
		p.start(now)
		return
	}
	s.staged = append(s.staged, p)
	s.advanceStaged(now)
}

func (s *Store) advanceStaged(now time.Duration) {
	for len(s.staged) > 0 {
		p, ready := s.staged[0], true
		if p.stages == nil {
			for _, c := range p.chunks() {
				if c.class != Local {
					p.stages = append(p.stages, s.log.Copier.Stage(c.data, stagedPiece))
				}
			}
		}
		for _, stage := range p.stages {
			ready = s.log.Copier.Staged(stage) && ready
		}
		if !ready && !s.log.Failing() {
			return
		}
		s.staged[0], s.staged = nil, s.staged[1:]
		p.start(now)
	}
}

// writeChunks returns the mark of each Put's first.
func (s *Store) writeChunks(now time.Duration, p *pending) []mark.Mark {
	first := make([]mark.Mark, len(p.Put))
	for i, c := range p.chunks() {
		logged := s.enter(s.log.AppendAside(now, c.encode(mark.Mark{})))
		if first[i].None() {
			first[i] = logged.Mark
		}
		if c.class != Local && len(p.stages) > 0 {
			s.log.Copier.Logged(p.stages[0], logged.Home)
			p.stages = p.stages[1:]
		}
	}
	return first
}
