package inbox

import (
	"reflect"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

func TestAnEntryOfAnEarlierReleaseHasAnEstimatedAge(t *testing.T) {
	if e := readEntry(wire.NewReader([]byte{1, 2, 3, urgentFlag})); e.ageIs != wire.Estimated || !e.urgent {
		t.Errorf("%+v", e)
	}
}

func FuzzRecord(f *testing.F) {
	number := mark.Ticket{Mark: mark.Mark{Term: 1, Place: 7, Boot: 3}, MAC: 9}
	f.Add((&record{from: "a", number: number, oldest: number.Mark}).encode())
	f.Add((&record{from: "a", number: number, refused: true, era: 5}).encode())
	f.Add((&record{alias: number.Mark, from: "a", number: number, tag: letter.Tag{1}, entry: &entry{time.Hour, time.Second, wire.AtLeast, 3, true, mail.MaxTray, []byte("body"), 1}}).encode())
	f.Add((&record{from: "a", number: number, tag: letter.Tag{1}, likeness: likeness{2}}).encode())
	f.Add((&record{from: "a", number: number, tag: letter.Tag{1}, likeness: likeness{2}, oldLikeness: true}).encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := parseRecord(b); err == nil {
			if again, err := parseRecord(c.encode()); err != nil || !reflect.DeepEqual(again, c) {
				t.Fatal(c, again, err)
			}
		}
	})
}
