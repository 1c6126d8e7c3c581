package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A step is doubled while its copy takes less than this, and otherwise halved.
const stepPatience = 2 * time.Second

const leastStep = 16 << 10

// A Stepper paces a long run of records. The log is copied in order, so on a thin link all other mail would wait for them.
type Stepper struct {
	Last mark.Mark // record
	size int
	slow bool
}

// NextStep returns how many bytes may be written now. That is none until the last step has a copy.
func (d Door) NextStep(now time.Duration, s *Stepper) int {
	o := d.o
	if !o.lasts(s.Last, maillog.Safe) {
		_, wait := o.log.Backlog(now)
		s.slow = s.slow || wait >= stepPatience
		return 0
	}
	if s.slow {
		s.size /= 2
	} else {
		s.size *= 2
	}
	s.size, s.slow = min(max(s.size, leastStep), maxBacklog/2), false
	return s.size
}
