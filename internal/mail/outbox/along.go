package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog/copies"
)

// writeAlong is writeOffer for one that may have a [mail.Offer.Along].
func (o *Outbox) writeAlong(now time.Duration, h *heldOffer, tag letter.Tag, stage *copies.Stage) (m *message, err error) {
	if h.offer.Along == nil {
		return o.writeOffer(now, h, tag, stage), nil
	}
	if err = h.offer.Along(now, func() { m = o.writeOffer(now, h, tag, stage) }); err != nil {
		o.log.Copier.Unstage(stage)
	}
	return m, err
}
