package outbox

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// Whatever a record has, replaying it and carrying it forward do not panic, and a letter is carried as it was.
func FuzzRecord(f *testing.F) {
	number := mark.Mark{Place: 7, Boot: 3}
	m := &message{
		number: number, tag: letter.Tag{1}, to: &destination{name: "b", dealings: &dealings{era: 2, last: mark.Ticket{Mark: number, MAC: 9}}},
		verdict: letter.Taken, unsettled: &unsettled{accepted: time.Second, due: time.Hour, bound: true, era: 2},
	}
	for _, data := range [][]byte{m.encodeLetter([]byte("body")), m.encodeFinal(notNeeded), encodeNote(kindLapse, number), encodeNote(kindStop, number), append(encodeNote(kindStanding, number), 2), m.era.Append(encodeNote(kindEra, number))} {
		f.Add(data[0], data[1:])
	}
	m.shared, m.size = 7, 4
	f.Add(byte(kindLetter), m.encodeLetter(nil)[1:])
	f.Add(byte(kindReminder), m.encodeReminder()[1:])
	m.final, m.noted = &event{}, letter.Taken
	f.Add(byte(kindWithheld), m.encodeWithheld()[1:])
	f.Add(byte(kindReleased), number.Append(nil, none))
	f.Add(byte(kindVerdict), m.appendVerdict(encodeNote(kindVerdict, number))[1:])
	f.Add(byte(kindLetter), m.encodeLetter(nil)[1:])
	f.Add(byte(kindDisowned), []byte("id"))
	self := identity.Self{Keys: identity.NewKeys(identity.Seed{})}
	f.Fuzz(func(t *testing.T, kind byte, rest []byte) {
		o, record := New(Config{Self: self}, newScript(t).Log), maillog.Record{Mark: number, Data: append([]byte{kind}, rest...)}
		o.Replay(record)
		carried, r := o.trimmer.Carry(record), wire.NewReader(rest)
		if l := readLetter(r); kind == kindLetter && r.Close() == nil && !l.bodiless { // Open gives such a one its lapse
			if l.noted != 0 { // it needs no body any more
				l.body, l.trailer = nil, ""
				if l.shared == 0 {
					l.size = 0
				}
			}
			again := readLetter(wire.NewReader(carried[1:]))
			if again.to != l.to || again.tag != l.tag || !reflect.DeepEqual(again.unsettled, l.unsettled) || !bytes.Equal(again.body, l.body) {
				t.Fatal(l, again)
			}
		}
	})
}
