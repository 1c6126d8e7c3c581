package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
)

// getsPostmark reports whether an offer is for a person at another node.
func (o *Outbox) getsPostmark(offer *mail.Offer) bool {
	return offer.Person != "" && offer.Person != mail.Porter && offer.To != o.name
}

func (o *Outbox) newTrailer(offer *mail.Offer) letter.Trailer {
	trailer := o.keyedTrailer(offer)
	if !o.getsPostmark(offer) {
		return trailer
	}
	return trailer.Postmarked(o.log.TimeOfDay())
}

func (m *message) postmarked() bool {
	_, is := m.trailer.Postmark()
	return is
}

// timedTrailer is that of a letter as it goes now. Its timing is at best that.
func (o *Outbox) timedTrailer(now time.Duration, m *message, best letter.Timing) letter.Trailer {
	if !m.postmarked() {
		return m.trailer
	}
	return m.trailer.Timed(max(best, o.Clocks.Timing(now, m.number.Boot, m.accepted)))
}
