package daemon

import (
	"harborline.example/voltmesh/internal/identity"
)

func (h host) Drop(friend identity.Name) {
	h.d.log.Printf("%s is given up: remove it with `voltmesh friend remove`, and the node opens", friend)
}
