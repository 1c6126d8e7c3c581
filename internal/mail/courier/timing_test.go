package courier

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/post"
)

func TestAPouchsAgeCountsItsTimeOnTheWay(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		offer, reply, piece, tooYoung time.Duration
		dated                         bool
	}{
		{offer: 9 * s},
		{reply: 9 * s},
		{piece: 9 * s},
		{offer: 9 * s, reply: 4 * s, piece: 6 * s, dated: true},
		{offer: 9 * s, piece: 6 * s, dated: true},
		{reply: 9 * s, dated: true},
		{offer: 9 * s, piece: 6 * s, tooYoung: 6 * s}, // the limit "Earlier releases"
	} {
		d, l := newDepot(t, mail.Friends), pouchOf("a", "x", 1)
		l.size = 1
		sealedAt := d.Log.Clock(d.Now) - time.Minute
		offer := message{kind: kindOffer, probe: 1, label: l, age: time.Minute}
		sent := post.Datagram{From: "a", Payload: offer.encode()}
		if c.dated {
			sent.MadeAt = d.Now + 1
		}
		d.Wait(c.offer)
		d.service.Receive(d.Now, d.Now, &sent)
		d.Wait(c.reply)
		piece := message{kind: kindPiece, age: d.Log.Clock(d.Now) - sealedAt, piece: []byte{0}}
		d.Wait(c.piece)
		d.hears("a", piece)
		if got := d.service.shelf.parcels[l.slot].sealedAt - sealedAt; got.Round(s/10) != c.tooYoung {
			t.Errorf("%v: it seems %s younger than it is", c, got)
		}
	}
}
