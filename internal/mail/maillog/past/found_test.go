package past

import (
	"testing"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestOnlyARandomTermShowsWhoseAStoreIs(t *testing.T) {
	for id, proves := range map[mark.Term]bool{0: false, Doubtful: false, mark.FirstTerm(1): false, Doubtful.Next(1e8, 12345): true} {
		shared := Term{ID: id, Era: id}
		if found := (&Findings{}); found.KnownBy(&keeper.Message{}, &shared, &shared) != proves {
			t.Errorf("the term %x proves it: %t", id, !proves)
		}
	}
}
