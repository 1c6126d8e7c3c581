package mailbox

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
)

// Rider returns the question for the first look-up of a name to carry, or nil.
func (b *Box) Rider(now time.Duration, to identity.Name) []byte {
	if b.outbox == nil {
		return nil
	}
	return b.outbox.Rider(now, to)
}

// Ridden takes such a question. A closed box ignores it, since an ordinary one follows.
func (b *Box) Ridden(now time.Duration, from identity.Name, rider []byte) {
	if b.inbox != nil && b.log.Open() && b.hasNotices(now) && len(rider) == len(letter.Rider{}) {
		b.inbox.AnswerRider(now, from, letter.Rider(rider))
	}
}
