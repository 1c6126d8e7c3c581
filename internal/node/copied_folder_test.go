package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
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

// readOnAnOldCopy has the clinic read a letter while the friends in a copy of its folder are parted from it. The copy is then put back.
func readOnAnOldCopy(w *towns, part, rejoin func(friend identity.Name)) {
	w.lose("clinic", func(name identity.Name) { w.Forget(name, "c3") })
	w.Run(resumption)
	w.Kill("clinic")
	w.Snapshot("clinic")
	w.each(part, "c1", "c2")
	w.Remember("clinic")
	w.Start("clinic")
	w.Run(2 * resumption)
	id := w.accept(mail.Offer{To: "clinic", Body: []byte("m2"), Deadline: 20 * time.Second}).ID
	for read := []string(nil); !slices.Contains(read, "m2"); read, _ = w.page(new(string)) {
		if w.Run(ms); w.state(id) != "pending" {
			w.t.Fatalf("it is %s too soon", w.state(id))
		}
	}
	w.each(w.Kill, "home", "clinic", "c3")
	w.each(rejoin, "c1", "c2")
	w.RollbackFolder("clinic", "c3")
	w.Start("clinic")
	w.opens("clinic")
	w.Run(time.Minute)
	w.Start("home")
	if w.Run(resumption); w.state(id) != "unknown" {
		w.t.Errorf("the letter that was read is %s", w.state(id))
	}
}

func TestACopiedFolderWhoseFriendsWereAllOffCallsNoLetterExpired(t *testing.T) {
	t.Parallel()
	w := threeFriends(t)
	readOnAnOldCopy(w, w.Kill, w.Start)
}

func TestACopiedFolderWhoseFriendsWereCutOffCallsNoLetterExpired(t *testing.T) {
	knownissue.Expect(t, "An old copy of the folder can pass for a moved one")
	w := threeFriends(t)
	readOnAnOldCopy(w, func(f identity.Name) { w.Cut("clinic", f); w.Cut("home", f) }, func(f identity.Name) { w.Restore("clinic", f); w.Restore("home", f) })
}
