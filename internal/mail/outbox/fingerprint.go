package outbox

import (
	"cmp"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
)

// A node that has got new keys gives a repeat another tag than the first try had. Its destination knows the repeat by its
// content. A cancel has none, so a fingerprint stays in the letter's record once the body has gone.

// fingerprintOf is nil for a node that still has its first keys, and for an offer with no key.
func (o *Outbox) fingerprintOf(offer *mail.Offer) *letter.Fingerprint {
	if o.log.Term().Generation() == 0 || offer.IdempotencyKey == "" {
		return nil
	}
	return new(cmp.Or(letter.FingerprintOf(offer.Body, o.keyedTrailer(offer)), letter.NoRepeat))
}

func (o *Outbox) keyedTrailer(offer *mail.Offer) letter.Trailer {
	if o.roles.isRole(offer.To) {
		return letter.TrailerOf(&offer.Fields).WithRoleKey(offer)
	}
	return letter.TrailerOf(&offer.Fields).WithKey(offer)
}

// earlierFingerprint is the one that a first try of a pending letter had under v0.7, or nil if that is the same as its own.
func (o *Outbox) earlierFingerprint(m *message) *letter.Fingerprint {
	if earlier := m.trailer.WithoutRoleKey(); earlier != m.trailer && m.fingerprint != nil {
		return new(letter.FingerprintOf(o.body(m), earlier))
	}
	return nil
}

// shownFingerprint is none unless the destination is asked to refuse the letter. So it is for one that v0.6 has accepted.
func (m *message) shownFingerprint() letter.Fingerprint {
	if m.number.Term.Generation() == 0 || !m.bar && !m.peek && !m.cancelled() {
		return letter.Fingerprint{}
	}
	if _, moved := m.tag.FirstNumber(m.number); moved {
		return letter.NoRepeat
	}
	return *cmp.Or(m.fingerprint, new(letter.Fingerprint))
}

// mayHaveArrivedBefore reports whether a refusal leaves open that older keys delivered the letter, as that of v0.6 does.
func (m *message) mayHaveArrivedBefore(report letter.Report) bool {
	refusal := report.Verdict == letter.Refused || report.Verdict == letter.Stopped
	return refusal && !report.NoFirstTry && !report.Nobody && m.number.Term.Generation() > 0 && m.tag.Keyed() &&
		(m.bar || m.cancelled()) && m.shownFingerprint() != letter.NoRepeat
}
