package courier

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
)

func TestAPouchsAgeCountsItsTimeOnTheWay(t *testing.T) {
	const s = time.Second
	for _, c := range []struct{ offer, reply, piece, clockBehind, tooYoung time.Duration }{
		{offer: 9 * s, clockBehind: time.Hour},
		{reply: 9 * s, clockBehind: time.Hour},
		{piece: 9 * s, clockBehind: -time.Hour},
		{offer: 9 * s, reply: 4 * s, piece: 6 * s},
		// The limit "Unmeasured time".
		{offer: 9 * s, piece: 6 * s, clockBehind: time.Hour, tooYoung: 6 * s},
		{reply: 9 * s, clockBehind: 3 * s, tooYoung: -3 * s},
	} {
		d, l := newDepot(t, mail.Friends), pouchOf("a", "x", 1)
		l.size = 1
		sealedAt := d.Log.Clock(d.Now) - time.Minute
		offer := message{kind: kindOffer, probe: 1, label: l, age: time.Minute, day: letter.DayOf(d.Log.Wall().Add(-c.clockBehind))}
		d.Wait(c.offer)
		d.hears("a", offer)
		d.Wait(c.reply)
		piece := message{kind: kindPiece, age: d.Log.Clock(d.Now) - sealedAt, piece: []byte{0}}
		d.Wait(c.piece)
		d.hears("a", piece)
		if got := d.service.shelf.parcels[l.slot].sealedAt - sealedAt; got.Round(s/10) != c.tooYoung {
			t.Errorf("%v: it seems %s younger than it is", c, got)
		}
	}
}
