package copies

import (
	"testing"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestABatchWithPatchesComesWithASignedMark(t *testing.T) {
	fs := &Friends{secrets: &Secrets{}, stance: &stance{phase: open}, boot: 7}
	r := &request{to: &friend{}, highest: mark.Mark{Place: 3, Boot: 7}}
	patched := &keeper.Message{Verb: keeper.Batch, Patches: []keeper.Patch{{Size: 1}}}
	first := fs.withSignature(r, patched)
	if _, signed := fs.secrets.signedMark(first[0].Friends); signed != r.highest || len(first) != 2 {
		t.Fatalf("%d messages prove %v", len(first), signed)
	}
	if n := len(fs.withSignature(r, patched)); n != 1 {
		t.Errorf("the next takes %d messages", n)
	}
}
