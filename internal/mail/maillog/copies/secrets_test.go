package copies

import (
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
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
