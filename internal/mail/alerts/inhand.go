package alerts

import (
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// oldAlerts are those from before the loss that a half-open log has in hand. It would take a repeat of one for a new alert,
// and so send what has been cancelled or has run out.
type oldAlerts struct {
	keys  map[mark.Mark]string
	ended map[mark.Mark]bool
}

// HearOld takes a record from before the loss, while the log is half open. They come in any order, and some twice.
func (s *Sender) HearOld(record maillog.Record) {
	if s.old.keys == nil {
		s.old = oldAlerts{map[mark.Mark]string{}, map[mark.Mark]bool{}}
	}
	switch r := wire.NewReader(record.Data[1:]); record.Data[0] {
	case kindAlert:
		var a alert
		a.read(r)
		s.old.keys[record.Mark] = a.Key
	case kindAlertEnded, kindAlertCancelled:
		s.old.ended[mark.Read(r, none)] = true
	}
}

// hasEnded reports whether an alert with that key has.
func (old *oldAlerts) hasEnded(key string) bool {
	for number := range old.ended {
		if known, found := old.keys[number]; found && known == key {
			return true
		}
	}
	return false
}
