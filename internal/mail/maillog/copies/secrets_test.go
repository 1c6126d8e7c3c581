package copies

import (
	"bytes"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

func TestOnlyTheOwnerOpensABatchAndOnlyInItsPlace(t *testing.T) {
	owner, other := NewSecrets(identity.NewKeys(identity.Seed{1})), NewSecrets(identity.NewKeys(identity.Seed{2}))
	m := owner.sealBatch(mark.Run{Mark: mark.Mark{Place: 1, Boot: 1}, Last: 2}, []byte("need insulin"))
	moved := keeper.Message{Run: mark.Run{Mark: m.Run.Mark, Last: 2 + 1<<32}, Sealed: m.Sealed}
	body, err := owner.OpenBatch(m)
	_, stolen := other.OpenBatch(m)
	_, misplaced := owner.OpenBatch(&moved)
	if err != nil || string(body) != "need insulin" || stolen == nil || misplaced == nil || strings.Contains(string(m.Sealed), "insulin") {
		t.Error(string(body), err, stolen, misplaced)
	}
}

func TestABlankedBatchHasANonceOfItsOwn(t *testing.T) {
	owner, run := NewSecrets(identity.NewKeys(identity.Seed{1})), mark.Run{Mark: mark.Mark{Place: 1, Boot: 1}, Last: 2}
	const shared = "the header and the first records"
	var earlier string
	for _, body := range []string{"x" + shared + " one two", "\x00x" + shared + " one", "\x00x" + shared, "\x00" + shared} {
		m := owner.sealBatch(run, []byte(body))
		opened, err := owner.OpenBatch(m)
		_, misplaced := owner.OpenBatch(&keeper.Message{Run: mark.Run{Mark: run.Mark, Last: 3}, Sealed: m.Sealed})
		if err != nil || string(opened) != body || misplaced == nil || strings.Contains(earlier, string(m.Sealed[10:20])) {
			t.Errorf("%q opens as %q: %v, %v", body, opened, err, misplaced)
		}
		earlier += string(m.Sealed)
	}
}

func TestBulkOpensOnlyWithItsOwnOutline(t *testing.T) {
	owner, b := NewSecrets(identity.NewKeys(identity.Seed{1})), &batch.Batch{Run: mark.Run{Mark: mark.Mark{Place: 1, Boot: 1}, Last: 2}}
	with := func(letter string, sheet ...byte) []byte {
		body := batch.AppendRecord(batch.Header{}.Append(nil, b.Mark), mark.Mark{}, b.Mark, append([]byte{batch.LetterKind}, letter...))
		return batch.AppendRecord(body, mark.Mark{}, b.Mark, sheet)
	}
	sealed := func(letter string) []byte {
		return owner.seal('o', with(letter, batch.KindStub, 4, 'g'), b.Run.Append(nil, mark.Mark{})...)
	}
	open := func(outline, bulk []byte) ([]byte, error) {
		return owner.OpenBatch(&keeper.Message{Run: b.Run, Sealed: append(wire.AppendBytes([]byte("outline:"), outline), bulk...)})
	}
	outline := sealed("need insulin")
	bulk := owner.seal('O', []byte("oods"), outline...)
	if body, err := open(outline, bulk); err != nil || !bytes.Equal(batch.Unpadded(body), with("need insulin", []byte("goods")...)) {
		t.Errorf("both parts give %q, %v", body, err)
	}
	_, mixed := open(sealed(""), bulk)
	_, cut := open(outline, bulk[:len(bulk)-1])
	if _, changed := open(outline[1:], bulk); mixed == nil || cut == nil || changed == nil {
		t.Error(mixed, cut, changed)
	}
}

func FuzzParts(f *testing.F) {
	owner, run := NewSecrets(identity.NewKeys(identity.Seed{1})), mark.Run{Mark: mark.Mark{Place: 1, Boot: 1}, Last: 1}
	with := func(sheet ...byte) []byte {
		return batch.AppendRecord(batch.Header{}.Append(nil, run.Mark), mark.Mark{}, run.Mark, sheet)
	}
	outline := owner.seal('o', with(batch.KindStub, 4, 'g'), run.Append(nil, mark.Mark{})...)
	f.Add(wire.AppendBytes(nil, outline))
	f.Add(append(wire.AppendBytes(nil, outline), owner.seal('O', []byte("oods"), outline...)...))
	f.Fuzz(func(t *testing.T, parts []byte) {
		if body, err := owner.openParts(run, parts); err == nil && !bytes.Equal(batch.Unpadded(body), with([]byte("goods")...)) {
			t.Errorf("it opens as %q", body)
		}
	})
}
