// Package lists makes alerts of what people bring: a list of names, or a file that an earlier release stored.
//
// Package alerts keeps and sends them.
package lists

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
)

// New returns the alert that makes an offer to each name. With the same key, body and fields no name gets the message twice, and
// with the same names too it is the same alert.
func New(offer mail.Offer, names []identity.Name) mail.Alert {
	newKey := offer.IdempotencyKey == ""
	if newKey {
		offer.IdempotencyKey = rand.Text()
	}
	keyWith := func(fields mail.Fields) string {
		if fields.Size() == 0 {
			return digest(offer.IdempotencyKey, offer.Body)
		}
		return digest(offer.IdempotencyKey, offer.Body, letter.TrailerOf(&fields))
	}
	key := keyWith(offer.Fields)
	return mail.Alert{ID: idOf(key, names), Key: key, KeyWith: keyWith, NewKey: newKey, GivenKey: offer.IdempotencyKey, Fields: offer.Fields, Body: offer.Body, Urgent: offer.Urgent, Deadline: offer.Deadline, At: time.Now().UTC(), Names: names}
}

func idOf(key string, names []identity.Name) string { return client.AlertPrefix + digest(key, names) }

// digest stands for texts in 32 letters.
func digest(texts ...any) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q", texts)))
}
