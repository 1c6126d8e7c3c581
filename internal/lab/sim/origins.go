package sim

import "harborline.example/voltmesh/internal/identity"

// Unmount takes a killed node's disk away, and leaves the sign that it had one. Rollback mounts it again.
func (n *Network) Unmount(name identity.Name) {
	n.Snapshot(name)
	n.Wipe(name)
	n.station(name).origin.Unmounted = true
}

// RestoreBackup is like Wipe, and Forget of those friends, for a node that knows its settings to be from a backup.
func (n *Network) RestoreBackup(name identity.Name, newer ...identity.Name) {
	n.Wipe(name)
	n.Forget(name, newer...)
	n.station(name).origin.Restored = true
}

// RollbackFolder is like Rollback, and Forget of those friends, for a copy of the node's whole folder.
func (n *Network) RollbackFolder(name identity.Name, newer ...identity.Name) {
	n.Rollback(name)
	n.Forget(name, newer...)
	n.station(name).origin.Copied = true
}
