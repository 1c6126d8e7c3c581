package directory

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

func TestALandmarkIsAskedAtOnceWhenTheFieldThatALookUpFollowedRecedes(t *testing.T) {
	d := newDesk()
	d.relay.AddFriend(testSelf(1, "friend").Certificate)
	for i, step := range []struct {
		receded   wire.ID
		landmarks int
	}{{clinicID + 2, 0}, {clinicID, 1}, {clinicID, 1}} {
		now := time.Duration(1+i) * time.Millisecond
		d.fieldReceded(now, step.receded, 0, false)
		d.Advance(now)
		asked := slices.DeleteFunc(slices.Clone(d.open[clinicID].unanswered), func(id wire.ID) bool { return !id.Landmark() })
		if len(asked) != step.landmarks {
			t.Fatalf("after step %d, landmarks %v have been asked", i, asked)
		}
	}
}
