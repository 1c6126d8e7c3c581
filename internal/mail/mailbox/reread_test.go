package mailbox

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog/local"
)

func TestMailThatCanBeReadAgainIsKept(t *testing.T) {
	isKeptOnceReadAgain(t, "far")
	isKeptOnceReadAgain(t, "own")
}

func isKeptOnceReadAgain(t *testing.T, to identity.Name) {
	r := newRig(t)
	r.cut = true
	r.own.box.Send(r.now, mail.Offer{To: to, Body: []byte("first"), Deadline: time.Hour}, func(mail.Accepted, error) {})
	r.own.advance()
	r.run(time.Second)
	var late [][]byte
	r.own.Damage(func(log string, i uint64) bool {
		if record := local.Late(log, r.own.Read(log, i)); log == disk.Own && record != nil {
			late = append(late, record)
		}
		return log == disk.Own
	})
	r.cut, r.carried = false, len(r.sent)
	var terms []string
	for i, origin := range []disk.Origin{{Suspect: "damaged"}, {}, {}} {
		r.own.boot(r.own.Memory, origin)
		r.run(time.Minute)
		if s := r.own.box.Status(r.now); !s.CaughtUp || s.Pending+s.Unread != min(i, 1) {
			t.Fatalf("start %d has %+v", i, s)
		}
		term, _ := r.own.box.Term(r.now)
		terms = append(terms, term)
		r.own.Memory.Commit(disk.Own, disk.Write{Append: late})
		r.own.Memory.Complete(disk.Own)
	}
	if len(slices.Compact(terms)) != 2 {
		t.Error("it caught up for what it had")
	}
}
