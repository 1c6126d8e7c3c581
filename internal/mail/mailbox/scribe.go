package mailbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/state"
	"harborline.example/voltmesh/internal/wire"
)

// A Scribe is an application that keeps a record of outcomes, and adds no commit for that.
type Scribe interface {
	outbox.Scribe
	// Write comes just before the log is flushed. It returns when it must next be called.
	Write(now time.Duration, tables *state.Store) (next time.Duration)
}

// SetScribe gives the box one for the rest of its boot.
func (b *Box) SetScribe(s Scribe) {
	if b.scribe = s; b.outbox != nil {
		b.outbox.Scribe = s
	} else if b.loading != nil {
		b.loading.outbox.Scribe = s
	}
}

func (b *Box) advanceScribe(now time.Duration) (next time.Duration) {
	if b.scribe == nil {
		return wire.Never
	}
	return b.scribe.Write(now, b.state)
}

// Envelope is [inbox.Inbox.Envelope]. A closed box finds none.
func (b *Box) Envelope(now time.Duration, e mail.Entry) (_ mail.Message, found bool) {
	if b.inbox == nil {
		return mail.Message{}, false
	}
	return b.inbox.Envelope(now, e)
}
