package directory

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

func TestLinesSpreadFastOnlyWhileAHealIsNew(t *testing.T) {
	for since, want := range map[time.Duration]bool{time.Second: true, booksMend: false} {
		d := healedDesk(100, 200)
		d.listLandmarks(healAt)
		c, now := &d.book.copier, healAt+since
		n := c.neighbour(neighbourID)
		c.fetchFrom(now, n, linesPart)
		if window, gap := n.paces[linesPart].window, c.pressingGap(now, n); (window > 1) != want || (gap < newsGap) != want {
			t.Errorf("%v after a heal the window is %v, and the gap %v", since, window, gap)
		}
	}
}

func TestAnAgentAsksForAnAbsentNamesAddressAfterAHeal(t *testing.T) {
	d, holder, name := dividedDesk()
	d.ask(0, name)
	d.Receive(0, &relay.Packet{From: holder &^ 1, To: relay.Address{ID: d.id}, Payload: message{verb: verbFound, subject: name, number: absence}.encode()})
	const now = 20 * time.Second
	for n := range wire.ID(100) {
		d.relay.Fields.Hold(now, (n+1)<<32|1, field.Top-1000*field.Neper)
	}
	d.listLandmarks(now)
	if d.ask(now, name); d.book.agent.inquiries[name].tries != 1 {
		t.Error("it goes by the answer from before the heal")
	}
}

func TestAnAskerHearsOfANameWhosePageAHealBringsBack(t *testing.T) {
	d, record := newDesk(), recordOf(clinic, clinic.Keys, FirstEra)
	regain := func(now time.Duration, from, to wire.ID) { // ranks of an undivided network
		for n := from; n < to; n++ {
			d.relay.Fields.Hold(now, n<<37|1, field.Top-1000*field.Neper)
		}
		d.review(now)
	}
	d.copyLine(clinicID, record, true)
	d.book.keep(clinicID, record)
	d.relay.Fields.Hold(time.Second, neighbourID, field.None)
	regain(time.Second, 1, 40)
	d.ask(healAt-time.Second, clinicID)
	d.relay.Fields.Hold(healAt, neighbourID, field.Top)
	regain(healAt, 40, 80)
	told := func(m message) bool { return m.verb == verbFound && m.anchors == relay.Anchors{neighbourID} }
	if got := d.answers(healAt); !slices.ContainsFunc(got, told) {
		t.Errorf("it heard %v", got)
	}
}
