package sim

import (
	"slices"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/migrate"
	"harborline.example/voltmesh/internal/migrate/format1"
)

// SetIdentity gives a killed node the keys of a real one with its name. All nodes need the same authority.
func (n *Network) SetIdentity(self identity.Self) { n.killedStation(self.Certificate.Name).self = self }

// PutFormat1 gives a killed node a store of format 1, and beside it the new store that the daemon would begin.
func (n *Network) PutFormat1(name identity.Name, read func() *format1.Store) {
	s, m := n.killedStation(name), &disk.Memory{}
	old := read()
	err := migrate.Begin(name, old, func(log string, records ...[]byte) error {
		m.Commit(log, disk.Write{Append: records})
		m.Complete(log)
		return nil
	})
	if err != nil {
		panic(err)
	}
	s.replaceDisk(m, nil, disk.Origin{Suspect: old.Damage})
	n.SetFormat1(name, read)
}

// SetFormat1 puts a store of format 1 beside whatever a killed node's disk has, or takes it away if read is nil.
func (n *Network) SetFormat1(name identity.Name, read func() *format1.Store) {
	s := n.killedStation(name)
	if s.old = nil; read != nil {
		s.old = &migrate.Old{Read: read, Discard: func() { s.old = nil }}
	}
}

// VouchForFormat1 has a killed node's owner say that its store of format 1 is its own.
func (n *Network) VouchForFormat1(name identity.Name) { n.killedStation(name).old.Own = true }

// SetCopyLimit gives a killed node a limit on the bytes of its friends' copies.
func (n *Network) SetCopyLimit(name identity.Name, bytes int64) {
	n.killedStation(name).copyBytes = bytes
}

// HasFormat1 reports whether a node still has its store of format 1.
func (n *Network) HasFormat1(name identity.Name) bool { return n.station(name).old != nil }

// PutDisk gives a killed node a copy of another disk, as its own.
func (n *Network) PutDisk(name identity.Name, from disk.Disk) {
	m := &disk.Memory{}
	for _, log := range from.Logs() {
		first, next := from.Span(log)
		w := disk.Write{Append: slices.Repeat([][]byte{{0}}, int(first)-1)}
		for index := first; index < next; index++ {
			w.Append = append(w.Append, slices.Clone(from.Read(log, index)))
		}
		for _, w := range [...]disk.Write{w, {DropBelow: first}} {
			m.Commit(log, w)
			m.Complete(log)
		}
	}
	n.killedStation(name).replaceDisk(m, disk.MemoryCache{}, disk.Origin{})
}
