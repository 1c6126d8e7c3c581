package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
)

// New keys give a repeat another tag, so its refusal says nothing of a first try by the old ones. Their log's clock starts
// with them, and by this reading every deadline of the old keys is over.
const repeatWindow = mail.MaxDeadline

// unlessRepeat returns the verdict to settle a letter with, if that was accepted by that reading of the log's clock.
func (o *Outbox) unlessRepeat(verdict letter.Verdict, m *message, accepted time.Duration) letter.Verdict {
	_, moved := m.tag.FirstNumber(m.number)
	if verdict == letter.Refused && o.Self.Generation > 0 && m.tag.Keyed() && !moved && accepted < repeatWindow {
		return letter.Unknown
	}
	return verdict
}
