package sim

import (
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// SetCouriers changes a node's settings, now and for later starts.
func (n *Network) SetCouriers(name identity.Name, settings mail.CourierSettings) {
	s := n.station(name)
	if s.couriers = settings; s.node != nil {
		s.node.SetCouriers(settings)
	}
}
