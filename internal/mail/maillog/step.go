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
}

// Next returns how many bytes may be written now. That is none until the last step has a copy.
func (s *Stepper) Next(now time.Duration, log *Log, least, most int) int {
	if !log.Reached(Safe, s.Last) && !log.Reached(Confirmed, s.Last) {
		_, wait := log.Copier.Backlog(now)
		s.slow = s.slow || wait >= stepPatience && !log.Copier.AwaitsDisks(now, stepPatience)
		return 0
	}
	if s.slow {
		s.size /= 2
	} else {
		s.size *= 2
	}
	s.size, s.slow = min(max(s.size, least), most), false
	return s.size
}
