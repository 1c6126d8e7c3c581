package keeper

import (
	"time"

	"harborline.example/voltmesh/internal/link"
)

// noteAnswer takes the end of a friend's silence.
func (s *Store) noteAnswer(now, since time.Duration) {
	if took := min(now-since, longestSilence); took > s.slowest.Left(now, answerHalfLife) {
		s.slowest = link.Fading{Length: took, At: now}
	}
}

// noteProgress takes an answer that a keeper gave in time.
func (s *Store) noteProgress(now time.Duration, f *friend) {
	s.slowness = recentMax(s.slowness, now-f.feed.movedAt)
	s.noteAnswer(now, f.feed.movedAt)
	s.noteMove(now, f)
}

// patience is how long a friend may take to answer.
func (s *Store) patience(f *friend) time.Duration {
	return basePatience + 3*f.cost + 2*max(s.slowness, s.syncTime)
}

// allowance is how long a keeper may be silent from that time on. An answer that came too late counts towards it. Otherwise,
// where all disks or processors are slow, each keeper would be replaced just before it confirmed, by one that starts afresh.
func (s *Store) allowance(f *friend, since time.Duration) time.Duration {
	return max(s.patience(f), min(2*s.slowest.Left(max(since, s.slowest.At), answerHalfLife), longestSilence))
}

// quiet reports whether a keeper has held up a parcel for too long.
func (s *Store) quiet(now time.Duration, f *friend) bool {
	if !f.feed.busy() {
		return false
	}
	limit := s.allowance(f, f.feed.movedAt)
	if s.spare(now) == nil {
		limit += noSpareGrace
		if s.keepers == 1 {
			limit += lastGrace
		}
	}
	if !s.due(now, f.feed.movedAt+limit) {
		return false
	}
	// If links or disks are slow everywhere, the next keeper must be given longer.
	s.slowness = min(s.slowness+s.slowness/2+quickParcel/2, maxSlowness)
	return true
}

// awaited reports whether a friend may be a keeper soon, so that a node with none should not settle for its own disk.
// One whose link is up is slow, and not gone. A link may also have failed only because its far end was slow, or because
// this node was paused. It is then back at once.
func (s *Store) awaited(now time.Duration, f *friend) bool {
	if f.up {
		return (!f.answered || f.unsure) && !f.report.refusing && !s.due(now, f.owesSince+longestSilence)
	}
	return f.droppedAt != 0 && !s.due(now, f.droppedAt+s.allowance(f, f.droppedAt)) ||
		s.wokeAt != 0 && f.droppedAt >= s.wokeAt && !s.due(now, s.wokeAt+wakeGrace)
}

// notePause keeps a pause of this node's from passing for its friends' silence.
func (s *Store) notePause(now time.Duration) {
	if now-leastPause > min(s.next, s.advancedAt+longestIdle) {
		s.wokeAt, s.stirred = now, true
		for _, f := range s.friends {
			if f.owesSince = min(now, f.owesSince+now-s.advancedAt); f.feed != nil {
				s.noteMove(now, f)
			}
		}
	}
	s.advancedAt = now
}
