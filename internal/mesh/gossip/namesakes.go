package gossip

import (
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A sound network has no role with a node's name, so those have no digest. An end sends each in every session, and all again
// behind any decree, since the friend drops one whose role or volunteer it does not know.

func (p *decreePeer) namesakeDue(set *identity.Notices) bool {
	return p.namesakesPassed < len(set.Namesakes())
}

func (p *decreePeer) nextNamesake(b []byte, set *identity.Notices) []byte {
	p.namesakesPassed++
	return set.Namesakes()[p.namesakesPassed-1].Append(append(b, kindNamesake))
}

func hearNamesake(in *wire.Reader, set *identity.Notices) (err error) {
	if c := identity.ReadCertificate(in); in.Err() == nil {
		_, err = set.AddNamesake(c)
	}
	return err
}
