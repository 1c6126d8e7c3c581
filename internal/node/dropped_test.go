package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

func TestAFriendThatDroppedTheNodeLongAgoCastsNoDoubt(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w := threeFriends(t)
		w.befriends("c1", "clinic")
		if w.Run(time.Hour); restarts {
			w.lose("c1", func(name identity.Name) { w.Forget(name, "clinic") })
			w.Run(resumption)
		}
		ids := w.leaves("m2")
		w.lose("clinic", w.Wipe)
		w.become(resumption, "delivered", ids...)
	}
}

// Were the letter taken again, the reader would have it twice.
func TestAFriendThatDroppedTheNodeStillServesTheOnlyCopy(t *testing.T) {
	t.Parallel()
	for _, droppedBefore := range []bool{false, true} {
		w := threeFriends(t)
		if droppedBefore {
			w.befriends("c1", "clinic")
			w.Run(resumption)
			w.befriends("c1")
			w.Run(resumption)
		}
		w.each(w.Kill, "c2", "c3")
		w.Run(resumption)
		var cursor string
		w.page(&cursor)
		ids := w.leaves("m2")
		w.CutOneWay("c1", "home")
		w.seen(&cursor)
		w.each(w.Kill, "clinic", "home")
		w.befriends("c1", "clinic")
		w.Run(resumption)
		w.lose("c1", func(name identity.Name) { w.Forget(name, "clinic") })
		w.Restore("c1", "home")
		w.Wipe("clinic")
		w.each(w.Start, "clinic", "home", "c2", "c3")
		w.become(2*resumption, "delivered", ids...)
		if again, _ := w.page(&cursor); len(again) > 0 {
			t.Errorf("the reader gets %v again", again)
		}
	}
}

// At the catch-up, every disk is as in TestAFriendThatDroppedTheNodeAndThenLostItsDiskCastsNoDoubt.
func TestAFriendThatWasOneAgainAndThenLostItsDiskCastsDoubt(t *testing.T) {
	t.Parallel()
	w := threeFriends(t)
	w.befriends("c1", "clinic")
	w.Run(time.Hour)
	w.each(w.Kill, "c2", "c3")
	w.befriends("c1")
	w.Run(2 * resumption)
	r := &reader{towns: w}
	r.gets("m1")
	ids := w.leaves("m2")
	w.CutOneWay("c1", "home")
	r.had = append(r.had, w.seen(&r.cursor)...)
	w.each(w.Kill, "clinic", "home")
	w.restart("c1", w.Wipe, func(name identity.Name) { w.Forget(name, "clinic") })
	w.Restore("c1", "home")
	w.Wipe("clinic")
	w.each(w.Start, "c2", "c3", "clinic", "home")
	w.Run(2 * resumption)
	r.gets("m1", "m2")
	w.become(0, "unknown", ids...)
}

func TestAFriendThatDroppedTheNodeBeforeItsFirstMailCastsNoDoubt(t *testing.T) {
	t.Parallel()
	w := &towns{t: t, Network: settled(t, 1,
		cable("home", "c1", ms, 10_000), cable("home", "c2", ms, 10_000), cable("clinic", "c1", ms, 10_000), cable("clinic", "c2", ms, 10_000))}
	w.befriends("c2", "clinic")
	w.Run(resumption)
	w.waitsThroughALoss("delivered")
}
