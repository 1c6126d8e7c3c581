package keeper

import (
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// Proof returns what shows an owner that has forgotten this node that it holds copies: the highest mark, and the owner's
// sealed list of friends. It is nil if there is no list.
func (k *Keeper) Proof(owner identity.Name) []byte {
	s := k.shelf(owner)
	if s == nil || s.label.Friends == "" {
		return nil
	}
	return wire.AppendBytes(s.label.Highest.Append(nil, mark.Mark{}), s.label.Friends)
}

// ParseProof skips bytes after the fields that it knows.
func ParseProof(b []byte) (State, error) {
	r := wire.NewReader(b)
	return State{Highest: mark.Read(r, mark.Mark{}), Friends: string(r.Bytes(maxFriends))}, r.Err()
}
