package directory

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

func TestOnlyALandmarkThatGoesOnLeaningEndsAStub(t *testing.T) {
	const outsider wire.ID = 11
	for name, c := range map[string]struct {
		answer []byte
		misfit bool
		tie    tie
	}{"it is gone": {}, "it is gone, and was an exit": {tie: closeTie}, "it has parted": {answer: []byte{byte(noTie), 0, 0, 0, 1, 0, 0}}, "it leans": {answer: []byte{byte(closeTie), 0, 0, 0, 1, 0, 0}, misfit: true}} {
		d := newDesk()
		d.world.Exit = neighbourID
		copier := &d.book.copier
		copier.hearNews(0, message{subject: outsider, body: newsOf(0, 1, 0)})
		copier.findNeighbour(outsider).tie = c.tie
		for call := range time.Duration(2 * misfitCalls) {
			now := (call + 1) * rollGap
			if copier.checkStub(now); c.answer != nil {
				copier.hearNews(now, message{subject: outsider, body: c.answer})
			}
		}
		if misfit := copier.misfit.until > 0; misfit != c.misfit {
			t.Errorf("%s: the gates must tell every field: %t", name, misfit)
		}
	}
}
