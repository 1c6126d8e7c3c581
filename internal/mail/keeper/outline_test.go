package keeper

import (
	"bytes"
	"testing"
)

func FuzzParts(f *testing.F) {
	f.Add((&Message{Verb: Batch, Run: run(1, 4), Sealed: InTwoParts([]byte("some"), []byte("more"))}).Encode())
	f.Fuzz(func(t *testing.T, record []byte) {
		short, _ := ParseMessage(withoutBulk(record))
		m, err := ParseMessage(record)
		if outline, _, two := m.Parts(); err == nil && two && m.Verb == Batch && m.Patches == nil {
			if again, bulk, _ := short.Parts(); !bytes.Equal(again, outline) || len(bulk) > 0 {
				t.Fatalf("%q became %q with %q", outline, again, bulk)
			}
		}
	})
}
