package maillog

import (
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
)

// A step is doubled while its copy takes less than this, or waits only for slow disks. Otherwise it is halved.
const stepPatience = 2 * time.Second

// A Stepper paces a long run of records. The log is copied in order, so on a thin link all other mail would wait for them.
type Stepper struct {
	Last mark.Mark // the record that its user last wrote
	size int
	slow bool

	synced    bool      // some step has its copy
	durable   mark.Mark // the last step that was seen on the node's own disk
	durableAt time.Duration
}

// Next returns how many bytes may be written now. That is none until the last step has a copy.
func (s *Stepper) Next(now time.Duration, log *Log, least, most int) int {
	if !log.Reached(Safe, s.Last) && !log.Reached(Confirmed, s.Last) {
		_, wait := log.Copier.Backlog(now)
		s.slow = s.slow || wait >= stepPatience && !log.Copier.AwaitsDisks(now, stepPatience)
		return 0
	}
	return s.resize(least, most)
}

// NextSoon is like Next, for a run that a client waits for. Once a friend's disk has shown that it does not hang, a step waits for
// no sync if it has crossed its link so soon that it may be doubled. So the steps share those syncs.
func (s *Stepper) NextSoon(now time.Duration, log *Log, least, most int) int {
	if step := s.Next(now, log, least, most); step > 0 {
		s.synced = !s.Last.None()
		return step
	}
	if !s.synced || !log.Reached(Durable, s.Last) {
		return 0
	}
	if s.durable != s.Last {
		s.durable, s.durableAt = s.Last, now
	}
	if now >= s.durableAt+stepPatience/2 || !log.Copier.Overlap(s.Last) {
		return 0
	}
	s.slow = false
	return s.resize(least, most)
}

func (s *Stepper) resize(least, most int) int {
	if s.slow {
		s.size /= 2
	} else {
		s.size *= 2
	}
	s.size, s.slow = min(max(s.size, least), most), false
	return s.size
}
