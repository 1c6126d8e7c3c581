package outbox

import (
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
)

// A node that has got new keys gives a repeat another tag than the first try had. Its destination knows the repeat by its
// content. A cancel has none, so a fingerprint stays in the letter's record once the body has gone.

// fingerprintOf is nil for a node that still has its first keys.
func (o *Outbox) fingerprintOf(offer *mail.Offer) *letter.Fingerprint {
	if o.log.Term().Generation() == 0 {
		return nil
	}
	if f := letter.FingerprintOf(offer.Body, letter.TrailerOf(&offer.Fields).WithKey(offer)); !f.None() {
		return &f
	}
	return nil
}

// shownFingerprint is none unless the destination is asked to refuse the letter.
func (m *message) shownFingerprint() (f letter.Fingerprint) {
	if m.fingerprint != nil && (m.bar || m.cancelled()) {
		f = *m.fingerprint
	}
	return f
}
