package copies

import (
	"fmt"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestTheLongestListFitsAtAKeeperAndComesBack(t *testing.T) {
	name := func(i int) identity.Name {
		return identity.Name(fmt.Sprintf("%s%03d", strings.Repeat("a", identity.MaxName-3), i))
	}
	longest := mark.Mark{Term: 1<<62 - 1, Place: mark.MaxPlace - 1, Boot: 1}
	fs, retired := &Friends{secrets: new(NewSecrets(identity.NewKeys(identity.Seed{1})))}, retirements{}
	for i := range 100 {
		fs.former, retired[name(100+i)] = append(fs.former, name(i)), longest
	}
	fs.relist(nil, retired)
	m, err := keeper.ParseMessage((&keeper.Message{Verb: keeper.Friends, State: keeper.State{Friends: fs.roster.list}}).Encode())
	asked, retired := fs.secrets.readList(m.Friends)
	if err != nil || len(asked) != mostAsked || len(retired) != mostRetired {
		t.Errorf("%d names and %d retired came back, %v", len(asked), len(retired), err)
	}
}
