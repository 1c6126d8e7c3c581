package alerts

import (
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/outbox"
)

// A step is doubled while its copy takes less than this, and otherwise halved.
const stepPatience = 2 * time.Second

// A stepper paces a long run of records. The log is copied in order, so on a thin link all other mail would wait for them.
type stepper struct {
	last mark.Mark // record
	size int
	slow bool
}

// next returns how many bytes may be written now. That is none until the last step has a copy.
func (s *stepper) next(now time.Duration, log *maillog.Log) int {
	if !log.Reached(maillog.Safe, s.last) && !log.Reached(maillog.Confirmed, s.last) {
		_, wait := log.Copier.Backlog(now)
		s.slow = s.slow || wait >= stepPatience
		return 0
	}
	if s.slow {
		s.size /= 2
	} else {
		s.size *= 2
	}
	s.size, s.slow = min(max(s.size, alertStep), outbox.MaxBacklog/2), false
	return s.size
}
