package sim

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

// Allow gives a running node the authority's permit to send bulletins. A station saves neither permits nor bulletins,
// so after a restart its friends must give it all of them again.
func (n *Network) Allow(name identity.Name) (err error) {
	permit := identity.IssuePermit(identity.NewKeys(n.authoritySeed()), name, n.station(name).self.Certificate.Keys, 1)
	n.Do(name, func(at *node.Node, now time.Duration) { err = at.Bulletins().Permit(now, permit) })
	return err
}
