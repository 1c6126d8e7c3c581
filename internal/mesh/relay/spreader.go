package relay

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// A Spreader talks with each friend, ahead of all mail. Its messages are sent again until the session ends.
type Spreader interface {
	// Next returns the message that is due for the friend in a slot, or else when to ask again without a wake.
	Next(now time.Duration, slot int) (message []byte, again time.Duration)
	Hear(now time.Duration, slot int, message *wire.Reader) error
	Acknowledged(slot int)
	// Closed says that the session has ended.
	Closed(slot int)
}

// bulletinParcel is the Owner of a parcel that has such a message.
type bulletinParcel struct{}

func (r *Relay) nextBulletin(now time.Duration, slot int) (link.Parcel, time.Duration) {
	if r.Bulletins == nil {
		return link.Parcel{}, wire.Never
	}
	message, again := r.Bulletins.Next(now, slot)
	if message == nil {
		return link.Parcel{}, again
	}
	return link.Parcel{Bytes: append([]byte{parcelBulletin}, message...), Owner: bulletinParcel{}}, 0
}
