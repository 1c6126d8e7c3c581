package mailbox

import (
	"harborline.example/voltmesh/internal/mail/inbox"
	"harborline.example/voltmesh/internal/mail/maillog"
)

// hearSurveyed takes a record from before the loss that the disk has no room for. The inbox would have to read it again.
func (b *Box) hearSurveyed(record maillog.Record) {
	oldHearers{nil, b.outbox, b.alerts, b.state, b.clocks}.hear(record)
}

// KnowsItsReaders reports whether the tables name all that may need a tray's mail, be it only among their dormant rows.
// At a half-open node they do only if the past has been read, and waits for room.
func (t Tray) KnowsItsReaders() bool {
	return !t.box.log.HalfOpen() || t.box.inbox != nil && t.box.log.Surveyed() && t.box.inbox.PastOf(t.tray) != inbox.VeiledPast
}

// OnLoan reports whether a half-open node has given the tray to a person who may turn out to have another.
func (t Tray) OnLoan() bool {
	return t.box.log.HalfOpen() && t.box.inbox != nil && t.box.inbox.PastOf(t.tray) == inbox.VeiledPast
}

// Unjam is [copies.Guard.Unjam]. It comes before a change that frees mail.
func (t Tray) Unjam() {
	t.box.wake()
	t.box.log.Guard.Unjam()
}
