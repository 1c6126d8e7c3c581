package keeper

import (
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// Strays are the owners of shelves that the settings lacked when they came from a backup. Nobody has removed those
// friends, so they are served as ever, until the settings have them again. They are encoded, for the node to store.
type Strays string

// Strays returns those that the node is to store.
func (k *Keeper) Strays() Strays {
	var b []byte
	for _, name := range k.strays {
		b = wire.AppendBytes(b, name)
	}
	return Strays(b)
}

// findStrays takes all shelves for such after a restore. SetFriends then leaves those that are.
func (k *Keeper) findStrays(stored Strays, restored bool) {
	var names []identity.Name
	for r := wire.NewReader([]byte(stored)); r.Len() > 0; {
		names = append(names, identity.ReadName(r))
	}
	for _, s := range k.shelves {
		if restored || slices.Contains(names, s.owner) {
			k.strays = append(k.strays, s.owner)
		}
	}
}

// withStrays returns the names that are to have a shelf.
func (k *Keeper) withStrays(friends []identity.Name) []identity.Name {
	k.strays = slices.DeleteFunc(k.strays, func(name identity.Name) bool { return slices.Contains(friends, name) || k.notices.Revoked(name) })
	return slices.Concat(friends, k.strays)
}
