package inbox

import (
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
)

// AwaitedRoom returns nil unless a sender's next letter waits for room. Else it returns a test of whether there is that room.
func (h Hatch) AwaitedRoom(from identity.Name) func() bool {
	in, s := h.in, h.in.source(from)
	v := s.visit
	if v == nil {
		in.tidy(s)
	}
	if v == nil || !in.isFull(v) {
		return nil
	}
	need, size, tray, postmarked := maillog.Ordinary, mail.MaxBody, mail.OwnTray, false
	if next := v.next(); next != nil {
		_, postmarked = next.entry.postmark()
		if size, tray = len(next.entry.content), in.sort(next.cameAt, next.entry); v.hurried(next) {
			need = maillog.Urgent
		}
	}
	return func() bool {
		return in.roomFrom(in.sources[from], need == maillog.Urgent) && in.log.Room(need, size) && in.takes(tray, postmarked)
	}
}
