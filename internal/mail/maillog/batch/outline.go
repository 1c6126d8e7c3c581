package batch

import (
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// A store of format 5, or a friend's copy of it, may have outlines. They are read, but no longer written.
// An outline has every record and mark of its batch, with stubs for the bulk: the pouches and the texts of notes.

// Rejoin returns the whole body.
func (b *Batch) Rejoin(outline, bulk []byte) []byte {
	rest := wire.NewReader(bulk)
	return b.rewrite(outline, func(r Record) []byte {
		if r.Data[0] != KindStub {
			return nil
		}
		stub := wire.NewReader(r.Data[1:])
		lacks := stub.Int(Largest)
		return slices.Concat(stub.Rest(), rest.Take(lacks))
	})
}

// IsOutline reports whether a body has a stub.
func (b *Batch) IsOutline(body []byte) bool {
	for record := range b.Records(body) {
		if record.Data[0] == KindStub {
			return true
		}
	}
	return false
}
