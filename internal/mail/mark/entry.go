package mark

import (
	"encoding/binary"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/wire"
)

// Entry is the mark as clients get it.
func (m Mark) Entry() (e mail.Entry) {
	binary.BigEndian.PutUint64(e[:], uint64(m.Term))
	binary.BigEndian.PutUint64(e[8:], m.Place)
	binary.BigEndian.PutUint32(e[16:], m.Boot)
	return e
}

// OfEntry undoes [Mark.Entry].
func OfEntry(e mail.Entry) Mark {
	r := wire.NewReader(e[:])
	return Mark{Term(r.Uint64()), r.Uint64(), r.Uint32()}
}
