package alerts

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// oldAlerts are those from before the loss that a half-open log has in hand. New mail must not pass what they still owe a name.
type oldAlerts struct {
	byMark map[mark.Mark]*alert
	parts  map[mark.Mark]*part
	ended  map[mark.Mark]bool
}

// HearOld takes a record from before the loss, while the log is half open. They come in any order, and some twice.
func (s *Sender) HearOld(record maillog.Record) {
	old := &s.old
	if old.byMark == nil {
		*old = oldAlerts{map[mark.Mark]*alert{}, map[mark.Mark]*part{}, map[mark.Mark]bool{}}
	}
	switch r := wire.NewReader(record.Data[1:]); record.Data[0] {
	case kindAlertNames:
		if old.parts[record.Mark] == nil {
			old.parts[record.Mark] = &part{}
		}
		old.parts[record.Mark].read(r)
	case kindAlert:
		a := &alert{}
		a.read(r)
		a.Body, old.byMark[record.Mark] = nil, a
	case kindAlertEnded, kindAlertCancelled, kindAlertForgotten:
		old.ended[mark.Read(r, none)] = true
	}
}

// errOldAlert refuses a letter. Once that was written, the old alert's could not go ahead of it.
var errOldAlert = &mail.Closed{Cause: "an alert from before the loss of its disk has yet to go to this name", Behind: true, HalfOpen: true}

// owedBeforeLoss reports whether such an alert goes on, and had no letter to a name. Any later letter shows that it had.
func (s *Sender) owedBeforeLoss(now time.Duration, to identity.Name) bool {
	names := func(record mark.Mark) bool { return s.old.parts[record] != nil && s.old.parts[record].hasUnsettled(to) }
	for number, a := range s.old.byMark {
		if age, _ := s.log.SinceOld(now, a.accepted); !s.old.ended[number] && age < a.due-a.accepted && !s.door.WroteAfter(number, to) && slices.ContainsFunc(a.records, names) {
			return true
		}
	}
	return false
}

func (p *part) hasUnsettled(name identity.Name) bool {
	for i, e := range p.entries {
		if e.verdict == 0 && p.name(i) == name {
			return true
		}
	}
	return false
}
