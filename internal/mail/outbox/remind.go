package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
)

// An Author can write a lost letter again, but not in its old place. So if damage took such a letter and spared a later one
// to its name, it could never arrive. Until a friend has it, each batch with a later letter therefore has a reminder of it:
// its number, and its record once more. That is short, as it has no body, and the Author limits how many are pending for one name.

// An exposure is a letter that may need reminders, and the last batch that tells of it.
type exposure struct {
	*message
	told maillog.Home
}

// expose is for each letter that is queued.
func (q *queue) expose(m *message) {
	if m.shared != 0 && m.pending() {
		q.exposures = append(q.exposures, exposure{m, m.home})
	}
}

// remind follows the record of a new letter.
func (q *queue) remind(now time.Duration, home maillog.Home) {
	log := q.o.log
	q.exposures = slices.DeleteFunc(q.exposures, func(e exposure) bool { return !e.pending() || e.standing != inPlace || log.Copier.Copied(e.home) })
	for i, e := range q.exposures {
		if e.told.Batch != home.Batch {
			log.Join()
			q.exposures[i].told = log.Append(now, e.encodeReminder()).Home
		}
	}
}

func (m *message) encodeReminder() []byte {
	return append(encodeNote(kindReminder, m.number), m.encodeLetter(nil)[1:]...)
}
