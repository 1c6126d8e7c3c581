package mailbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// SetCouriers replaces the settings. Parcels that the node has accepted stay.
func (b *Box) SetCouriers(settings mail.CourierSettings) {
	b.around.CourierSettings = settings
	b.wake()
}

// WishCouriers has a pending message ask for couriers. It calls done exactly once, perhaps before it returns.
func (b *Box) WishCouriers(now time.Duration, id string, done func(error)) {
	if b.wake(); b.couriers == nil {
		done(b.log.Closed(now))
	} else {
		b.couriers.Wish(now, id, func(err error) { done(b.unlessOlder(now, err)) })
	}
}

func (b *Box) setLinked(friend identity.Name, up bool) {
	if i := slices.Index(b.around.Linked, friend); up && i < 0 {
		b.around.Linked = append(b.around.Linked, friend)
	} else if !up && i >= 0 {
		b.around.Linked = slices.Delete(b.around.Linked, i, i+1)
	}
}
