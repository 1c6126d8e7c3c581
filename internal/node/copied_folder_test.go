package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

func TestAnOldCopyOfTheFolderListensForANewerFriend(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w := threeFriends(t)
		w.lose("clinic", func(name identity.Name) { w.Forget(name, "c3") })
		w.Run(resumption)
		w.Snapshot("clinic")
		w.each(w.Kill, "c1", "c2")
		w.Remember("clinic")
		w.befriends("clinic")
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.Cut("c3", "home")
		w.Kill("clinic")
		w.each(w.Start, "c1", "c2")
		w.Run(time.Minute)
		w.RollbackFolder("clinic", "c3")
		if w.Start("clinic"); restarts {
			w.Run(100 * ms)
			w.restart("clinic")
		}
		w.opens("clinic")
		if read, err := w.page(new(string)); !slices.Equal(read, []string{"m1", "m2"}) {
			t.Errorf("the inbox has %q, %v", read, err)
		}
	}
}

func TestACopiedFolderHasARestoresDoubtsOnlyIfItIsOld(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{false, true} {
		w := threeFriends(t)
		w.Kill("clinic")
		if w.Snapshot("clinic"); old {
			w.Start("clinic")
			w.become(resumption, "delivered", w.write(0, "m2")...)
			w.Kill("clinic")
		}
		w.RollbackFolder("clinic")
		w.Start("clinic")
		if w.Run(8 * time.Second); w.Node("clinic").Restored() != old {
			t.Errorf("with a copy that is old: %t, it counts as restored: %t", old, !old)
		}
		w.opens("clinic")
	}
}
