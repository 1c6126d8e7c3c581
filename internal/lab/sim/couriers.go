package sim

import (
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// nameShelters gives each node the settings that its scenario implies.
func (n *Network) nameShelters() {
	var shelters []identity.Name
	for i, node := range n.scenario.Nodes {
		if s := n.stations[i]; node.Shelter {
			s.couriers.CarryFor, shelters = mail.Everyone, append(shelters, s.name)
		}
	}
	for _, s := range n.stations {
		s.couriers.Named = shelters
	}
}

// SetCouriers changes a node's settings, now and for later starts.
func (n *Network) SetCouriers(name identity.Name, settings mail.CourierSettings) {
	s := n.station(name)
	if s.couriers = settings; s.node != nil {
		s.node.SetCouriers(settings)
	}
}
