package mailbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/letter"
)

// holdAtGate takes a datagram of mail that is of no other known kind. If that has a [keeper.Gate], its request arrives once
// this node has synced the note that the gate names.
func (b *Box) holdAtGate(d arrival) {
	if gate, request, ok := keeper.CutGate(d.Payload); ok && letter.IsRequest(request) {
		d.Payload = request
		b.keeper.Await(d.From, gate, func(time.Duration) {
			b.addEarly(d)
			b.wake()
		})
	}
}

// addEarly keeps a datagram for the first Advance in which mail is open.
func (b *Box) addEarly(d arrival) { b.early = append(b.early[max(0, len(b.early)+1-maxEarly):], d) }
