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
	// Hear takes a message that the friend's Next returned at least so long ago.
	Hear(now, ago time.Duration, slot int, message *wire.Reader) error
	Acknowledged(slot int)
	// Closed says that the session has ended.
	Closed(slot int)
}

// bulletinParcel is the Owner of a parcel that has such a message.
type bulletinParcel struct{}

// nextBulletin dates each message. It says nothing until it has read the friend's clock, and so can date the answers.
// A date is whole, since a bulletin outlasts a dateRound.
func (r *Relay) nextBulletin(now time.Duration, slot int) (link.Parcel, time.Duration) {
	if _, _, known := r.Links.At(slot).Ahead(); !known || r.Bulletins == nil {
		return link.Parcel{}, wire.Never
	}
	message, again := r.Bulletins.Next(now, slot)
	if message == nil {
		return link.Parcel{}, again
	}
	return link.Parcel{Bytes: append(wire.AppendMoment([]byte{parcelBulletin}, now), message...), Owner: bulletinParcel{}}, 0
}

// hearBulletin moves the date by the bound that can end no bulletin early.
func (r *Relay) hearBulletin(now time.Duration, slot int, in *wire.Reader) error {
	ahead, _, _ := r.Links.At(slot).Ahead()
	return r.Bulletins.Hear(now, max(0, now+ahead-wire.Moment(in)), slot, in)
}
