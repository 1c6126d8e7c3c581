package maillog

import (
	"testing"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestOnlyARandomTermShowsWhoseAStoreIs(t *testing.T) {
	for id, proves := range map[mark.Term]bool{0: false, doubtful: false, mark.FirstTerm(1): false, doubtful.Next(1e8, 12345): true} {
		shared := term{id: id, era: id}
		if found := (&findings{state: state{term: shared}}); found.knownBy(&keeper.Message{}, &shared) != proves {
			t.Errorf("the term %x proves it: %t", id, !proves)
		}
	}
}
