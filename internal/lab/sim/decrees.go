package sim

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

// Decreed implements node.NoticeKeeper.
func (s *station) Decreed(d identity.Decree) { s.decrees = append(s.decrees, d) }

// savedDecrees has those on the node's own certificate and on its friends' cards too.
func (s *station) savedDecrees() []identity.Decree {
	all := append(slices.Clone(s.decrees), s.delegation)
	for _, p := range s.ports {
		all = append(all, p.peer.delegation)
	}
	return slices.DeleteFunc(all, func(d identity.Decree) bool { return d == identity.Decree{} })
}

// Decree returns one that the authority has signed. Nobody has it yet.
func (n *Network) Decree(kind identity.DecreeKind, subject string, serial uint64, body string) identity.Decree {
	return identity.IssueDecree(identity.NewKeys(n.authoritySeed()), kind, subject, serial, body)
}

// Proclaim gives a running node decrees.
func (n *Network) Proclaim(name identity.Name, decrees ...identity.Decree) (err error) {
	n.Do(name, func(at *node.Node, now time.Duration) {
		for i := 0; i < len(decrees) && err == nil; i++ {
			err = at.Proclaim(now, decrees[i])
		}
	})
	return err
}

func (n *Network) volunteer(names identity.Prefix) identity.Keys {
	return identity.NewKeys(n.authoritySeed().Derive(names.String()))
}

// Delegation returns that of one of the options' volunteers.
func (n *Network) Delegation(names identity.Prefix) identity.Delegation {
	return identity.Delegation{Volunteer: "volunteer", Names: names, Key: n.volunteer(names).Public().Verify}
}

func (n *Network) delegate(names identity.Prefix) {
	volunteer, decree := n.volunteer(names), n.Delegation(names).Decree(identity.NewKeys(n.authoritySeed()))
	for _, s := range n.stations {
		if c := s.self.Certificate; names.Covers(c.Name) {
			s.self.Certificate, s.delegation = identity.IssueAsVolunteer(volunteer, c.Name, c.Keys), decree
		}
	}
}

// Undelegate returns the withdrawal that keeps all of a volunteer's nodes but some. Nobody has it yet.
func (n *Network) Undelegate(d identity.Delegation, unlisted ...identity.Name) identity.Decrees {
	var kept []identity.Certificate
	for _, s := range n.stations {
		if d.Names.Covers(s.self.Certificate.Name) && !slices.Contains(unlisted, s.name) {
			kept = append(kept, s.self.Certificate)
		}
	}
	return identity.Withdraw(identity.NewKeys(n.authoritySeed()), d, kept, n.options.Seed+uint64(len(kept)))
}
