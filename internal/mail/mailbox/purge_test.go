package mailbox

import (
	"bytes"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
)

func (d *desk) diskHas(text []byte) bool {
	for i, next := d.Span(disk.Own); i < next; i++ {
		if bytes.Contains(d.Read(disk.Own, i), text) {
			return true
		}
	}
	return false
}

func TestARemovedPersonsLettersStillGoAndThenLeaveTheLog(t *testing.T) {
	ana, text := mail.Person{Name: "ana", Tray: 1 << 20}, []byte("do not tell him where I am")
	for _, c := range []struct{ waits, restarts bool }{{}, {true, false}, {true, true}} {
		r := newRig(t)
		r.own.box.People().Add(r.now, ana, func(error) {})
		r.run(time.Second)
		r.cut = c.waits
		r.own.box.Send(r.now, mail.Offer{To: "pal", IdempotencyKey: "1", Body: text, Deadline: time.Hour, Author: ana.Tray}, func(mail.Accepted, error) {})
		if c.waits { // this one outlives the first purge, and expires
			r.own.box.Send(r.now, mail.Offer{To: "far", IdempotencyKey: "2", Body: text, Deadline: 2 * time.Minute, Author: ana.Tray}, func(mail.Accepted, error) {})
		}
		if r.run(time.Second); !r.own.diskHas(text) {
			t.Fatal("the log never had it")
		}
		r.own.box.People().Remove(r.now, ana, nil, func(error) {})
		r.run(time.Second)
		if r.cut = false; c.restarts {
			r.own.boot(r.own.Clone(), disk.Origin{})
		}
		r.run(5 * time.Minute)
		if got := r.pal.box.Status(r.now).Unread; got != 1 || r.own.diskHas(text) {
			t.Errorf("%+v: %d arrived, and the log has it: %v", c, got, r.own.diskHas(text))
		}
	}
}
