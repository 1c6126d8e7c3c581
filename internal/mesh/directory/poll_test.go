package directory

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

func TestAPollIsAnsweredWithTheNamesThatAreListedNow(t *testing.T) {
	const back, gone, unasked, unknown wire.ID = 1 << 30, 2 << 30, 3 << 30, 4 << 30
	d := newDesk()
	for _, l := range []struct {
		id      wire.ID
		present bool
	}{{back, true}, {gone, true}, {back, false}, {unasked, true}, {gone, false}, {back, true}} {
		d.copyLine(l.id, nil, l.present)
	}
	poll := func(steps ...wire.ID) []message {
		var body []byte
		for _, step := range steps {
			body = binary.AppendUvarint(body, prefixOf(step))
		}
		d.answers(0)
		d.hear(d.id, message{verb: verbPoll, body: body})
		return d.answers(0)
	}
	if got := poll(back, gone-back, unknown-gone); len(got) != 1 || !slices.Equal(got[0].body, wire.AppendID(nil, back)) {
		t.Errorf("the answer is %v", got)
	}
	if got := poll(gone); len(got) > 0 || d.BadMessages > 0 {
		t.Errorf("a poll for a name that is off got %v", got)
	}
}

// lookUpMany has mail for names that are off, and counts those that are asked for and the questions.
func (d *desk) lookUpMany(names int, lasting time.Duration) (asked, questions int) {
	subjects := map[wire.ID]bool{}
	d.anchoring.candidates = []anchor{{id: 7}}
	for now := time.Duration(0); now < lasting; now += 50 * time.Millisecond {
		for i := 0; i < names && now%(10*time.Second) == 0; i++ {
			d.LookUp(now, wire.ID(100+2*i))
		}
		d.chaseLookups(now)
		for d.watch.due() <= now {
			d.watch.advance(now)
		}
		for _, m := range d.answers(now) {
			switch {
			case m.verb == verbLookUp && m.subject != clinicID:
				subjects[m.subject], questions = true, questions+1
			case m.verb == verbPoll:
				d.book.clerk.hearPoll(now, relay.Address{ID: 7}, m)
			case m.verb == verbListed:
				d.hearListed(now, m)
			}
		}
	}
	return len(subjects), questions
}

func TestEveryLookUpHasItsTurnThoughNoPollListsIt(t *testing.T) {
	const names = 1000
	d := newDesk()
	asked, questions := d.lookUpMany(names, time.Minute)
	if most := rationBurst + 60*relay.LeastUsualRate/rationShare/tokenBytes; asked != names || questions > most || !d.Absent(100) {
		t.Errorf("%d names were asked for, in %d questions; absent %t", asked, questions, d.Absent(100))
	}
}

func TestASlowLookUpAsksAgainWhenALandmarkReturns(t *testing.T) {
	const name wire.ID = 1 << 30
	d, now := newDesk(), time.Duration(0)
	for d.LookUp(now, name); d.open[name].nextAt < now+lastLookWait; d.Advance(now) {
		now = d.open[name].nextAt
		d.LookUp(now, name)
	}
	d.relay.Fields.Hold(now, neighbourID+2, field.Top)
	if d.review(now); d.open[name].nextAt > now+BriefTurns {
		t.Errorf("it waits for %s", d.open[name].nextAt-now)
	}
}
