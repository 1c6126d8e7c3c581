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
	grown  bool // since the alerts were given their parts
}

// HearOld takes a record from before the loss, while the log is half open. They come in any order, and some twice.
func (s *Sender) HearOld(record maillog.Record) {
	old := &s.old
	if old.byMark == nil {
		*old = oldAlerts{byMark: map[mark.Mark]*alert{}, parts: map[mark.Mark]*part{}, ended: map[mark.Mark]bool{}}
	}
	switch r := wire.NewReader(record.Data[1:]); record.Data[0] {
	case kindAlertNames:
		if old.parts[record.Mark] == nil {
			old.parts[record.Mark] = &part{}
		}
		old.parts[record.Mark].read(r)
		old.grown = true
	case kindAlert:
		a := &alert{}
		a.read(r)
		a.Body, old.byMark[record.Mark], old.grown = nil, a, true
	case kindAlertEnded, kindAlertCancelled, kindAlertForgotten:
		old.ended[mark.Read(r, none)] = true
	}
}

// errOldAlert refuses a letter. Once that was written, the old alert's could not go ahead of it.
var errOldAlert = &mail.Closed{Cause: "an alert from before the loss of its disk has yet to go to this name", Behind: true, HalfOpen: true}

// index gives each alert that goes on the parts that have come since the last call.
func (old *oldAlerts) index() {
	if !old.grown {
		return
	}
	old.grown = false
	for number, a := range old.byMark {
		parts := make([]*part, len(a.records))
		for i, record := range a.records {
			parts[i] = old.parts[record]
		}
		if !old.ended[number] && !slices.Equal(parts, a.parts) {
			a.parts = parts
			a.index()
		}
	}
}

// owedBeforeLoss reports whether such an alert goes on, and had no letter to a name. Any later letter shows that it had. An
// earlier one may have its key, if it corrects a list.
func (s *Sender) owedBeforeLoss(now time.Duration, to identity.Name) bool {
	s.old.index()
	for number, a := range s.old.byMark {
		r, found := a.find(to)
		if !found || r.verdict != 0 || s.old.ended[number] || s.door.WroteAfter(number, to) || s.door.HadKey(s.keyOf(r)) {
			continue
		}
		if age, _ := s.log.SinceOld(now, a.accepted); age < a.due-a.accepted || s.log.AwaitsOld(none) { // that may bring the note which times it
			return true
		}
	}
	return false
}
