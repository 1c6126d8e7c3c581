package directory

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// An estimate that swings turns a candidate away for a moment. If that let it skip the wait for a steady one, it would serve
// before lower ranks, and pull everyone's estimate down.
func TestATurnThatHasLapsedEndsNoSoonerThanOneThatHasNot(t *testing.T) {
	const began, now, size = time.Second, 20 * time.Second, 400
	d := newDesk()
	d.regain(0, 0, 8)
	d.listLandmarks(0)
	e := &d.election
	e.grewAt, e.wantedSince = now, began
	kept := e.turn(now, size)
	e.wantedSince, e.lapsedSince, e.lapsedAt = wire.Never, began, now-time.Second
	if lapsed := e.turn(now, size); lapsed != kept || began+kept <= now {
		t.Errorf("the turn takes %v, and %v after a lapse", kept, lapsed)
	}
}
