package forward

import (
	"testing"

	"harborline.example/voltmesh/internal/mesh/bulletin"
)

func TestABulletinThatIsNotUTF8ShowsItsWords(t *testing.T) {
	if got := OfBulletin(bulletin.Bulletin{Body: []byte("go to the caf\xe9 now")}).Notification("bulletins").Message; got != "go to the caf\uFFFD now" {
		t.Error(got)
	}
}
