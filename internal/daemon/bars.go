package daemon

import (
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

func (d *daemon) Barred(name identity.Name) (bar node.Bar) {
	d.locked(func() {
		if d.node != nil {
			bar = d.node.Barred(name)
		}
	})
	return bar
}

func (d *daemon) Members(name identity.Name) []identity.Name {
	var role identity.Role
	d.locked(func() {
		if d.node != nil {
			role, _ = d.node.Role(name)
		}
	})
	return role.Members
}
