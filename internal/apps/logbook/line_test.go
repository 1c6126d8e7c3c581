package logbook

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

var someLines = []Line{
	{Kind: Sent, ID: "home.6ad1f0.3.12", With: "clinic", Born: mark.Mark{Term: 0x6ad1f0, Boot: 3, Place: 12}, Date: 2e9, Outcome: Expired, DelayS: 600},
	{Kind: Sent, ID: "home.00112233445566778899aabbccddeeff", With: "clinic", Date: 2e9 - 5, DateIs: wire.AtLeast, Urgent: true, Outcome: Delivered},
	{ID: "clinic.77.5.900", With: "ana@clinic", Outcome: Delivered},
	{ID: "an id of no known form", With: "clinic", DateIs: wire.Estimated},
	{Kind: Sent, ID: "home.6ad1f0.3.14", With: "duty-nurse", ServedBy: "clinic", Outcome: Delivered},
	{Kind: Sent, ID: "home.6ad1f0.3.15", With: "duty-nurse", ServedBy: "clinic", Outcome: Delivered, Cancelled: true},
	{ID: "clinic.77.5.901", With: "clinic", Role: "duty-nurse", Outcome: Delivered},
	{Kind: Gap, With: "home"},
}

func TestLinesComeBackAsTheyWere(t *testing.T) {
	if got := decode(nil, "home", encode("home", someLines)); !slices.Equal(got, someLines) {
		t.Errorf("got %+v", got)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encode("home", someLines))
	f.Fuzz(func(t *testing.T, value []byte) {
		for _, l := range decode(nil, "home", value) {
			if l.Kind > Gap || l.Outcome > Delivered || l.DateIs > wire.Estimated {
				t.Errorf("got %+v", l)
			}
		}
	})
}

func TestADateNeedsAClockThatIsSetAndHasNotGoneBack(t *testing.T) {
	if l := OfMessage(&mail.Message{}, time.Unix(90, 0)); l.Date != 0 {
		t.Errorf("a clock in 1970 gave %+v", l)
	}
	wall := time.Unix(2e9, 0)
	books := Logbooks{wall: func() time.Time { return wall }}
	for _, step := range []struct {
		by   time.Duration
		want wire.Accuracy
	}{{0, wire.Exact}, {-time.Hour, wire.Estimated}, {2 * time.Hour, wire.Exact}} {
		lines := []Line{{}}
		wall = wall.Add(step.by)
		if books.doubt(lines); lines[0].DateIs != step.want {
			t.Errorf("after a step of %s the date is %q", step.by, lines[0].DateIs)
		}
	}
}
