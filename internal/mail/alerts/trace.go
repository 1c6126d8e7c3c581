package alerts

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// The latest forgotten alerts leave traces for a while, one for each text and list.
const (
	mostTraces = 1024
	traceLife  = mail.MaxDeadline
	traceCost  = 2*maxAlertID + 16 + maillog.RecordOverhead
)

type trace struct {
	mail.AlertTrace
	until  time.Duration // on the log's clock
	record mark.Mark
	home   maillog.Home // as it was replayed
}

func (t *trace) encode() []byte {
	return wire.AppendMillis(wire.AppendBytes(wire.AppendBytes([]byte{kindAlertTrace}, t.ID), t.Digest), t.until)
}

// leaveTrace comes before the note that forgets an alert, and shares its batch. No client has the key that the node made up.
func (s *Sender) leaveTrace(now time.Duration, a *alert) {
	if a.NewKey {
		return
	}
	t := trace{until: s.log.Clock(now) + traceLife}
	t.ID, t.Digest = a.ID, mail.AlertDigest(a.Body, func(yield func(wire.ID) bool) {
		_ = slices.ContainsFunc(a.byID, func(p place) bool { return !yield(p.id()) })
	})
	t.record = s.log.AppendEnd(now, t.encode(), a.home).Mark
	s.log.Join()
	s.addTrace(t)
}

func (s *Sender) replayTrace(record maillog.Record, r *wire.Reader) {
	t := trace{record: record.Mark, home: record.Home}
	t.ID, t.Digest, t.until = string(r.Bytes(maxAlertID)), string(r.Bytes(maxAlertID)), max(0, maillog.Replayed(record, wire.Millis(r)))
	s.addTrace(t)
}

// addTrace takes them in any order.
func (s *Sender) addTrace(t trace) {
	byAge := func(a, b trace) int { return s.log.Key(a.record).Compare(s.log.Key(b.record)) }
	if i := slices.IndexFunc(s.traces, func(had trace) bool { return had.Digest == t.Digest }); i >= 0 {
		t = slices.MaxFunc([]trace{t, s.traces[i]}, byAge)
		s.traces = slices.Delete(s.traces, i, i+1)
	}
	at, _ := slices.BinarySearchFunc(s.traces, t, byAge)
	s.traces = slices.Insert(s.traces, at, t)
	s.traces = s.traces[max(0, len(s.traces)-mostTraces):]
}

func (s *Sender) carryTrace(record mark.Mark) []byte {
	if i := slices.IndexFunc(s.traces, func(t trace) bool { return t.record == record }); i >= 0 {
		return s.traces[i].encode()
	}
	return nil
}

// Traces returns those that have not run out, oldest first.
func (s *Sender) Traces(now time.Duration) (list []mail.AlertTrace) {
	s.traces = slices.DeleteFunc(s.traces, func(t trace) bool { return t.until <= s.log.Clock(now) })
	for _, t := range s.traces {
		list = append(list, t.AlertTrace)
	}
	return list
}
