package node

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
)

// SetCouriers says how the node uses couriers, and whose mail it carries. Until then it has the zero settings.
func (n *Node) SetCouriers(settings mail.CourierSettings) { n.mail.SetCouriers(settings) }

// WishCouriers has a message ask for couriers, if there is one with that id and it is pending. It calls done exactly once.
func (n *Node) WishCouriers(now time.Duration, id string, done func(error)) {
	n.mail.WishCouriers(now, id, done)
}
