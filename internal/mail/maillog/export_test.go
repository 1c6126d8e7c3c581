package maillog

import (
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// ListADeparture has the friends store a list as 891f273 made it while its disk took no writes.
func (l *Log) ListADeparture() {
	var plain []byte
	for _, name := range l.names {
		plain = wire.AppendBytes(plain, name)
	}
	plain = l.head.Append(mark.Term(0).Append(wire.AppendBytes(append(plain, 0, 0), "clinic")), mark.Mark{})
	l.copier.list, l.dirty = string(l.seal('f', plain)), true
}
