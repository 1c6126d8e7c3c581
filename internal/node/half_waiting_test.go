package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
)

// withEachFriendLeft has home write to a clinic that is off. Two of its three friends keep that mail, and one of them is
// left after its lost disk. Home then writes again, and the others return.
func withEachFriendLeft(t *testing.T, before func(w *towns, left identity.Name), want ...string) {
	for left, absent := range map[identity.Name][]string{"h3": {"h1", "h2"}, "h2": {"h1", "h3"}, "h1": {"h2", "h3"}} {
		t.Run(string(left), func(t *testing.T) {
			w := halfOpenTowns(t, 1)
			w.Run(5 * time.Second)
			w.Kill("clinic")
			before(w, left)
			w.each(w.Kill, absent...)
			w.restart("home", w.Wipe)
			w.Start("clinic")
			w.opensHalf("home")
			w.write(0, "new")
			w.Run(resumption)
			w.each(w.Start, absent...)
			w.opens("home")
			w.reads(resumption, want...)
		})
	}
}

func TestNewMailPassesNoLetterThatAFriendInReachCouldKnowOf(t *testing.T) {
	cases := map[string]func(w *towns, left identity.Name){
		"it has waited": func(*towns, identity.Name) {},
		"its sender restarts before the note": func(w *towns, _ identity.Name) {
			w.restart("home")
			w.Run(5 * time.Second)
		},
		"the log is trimmed": func(w *towns, _ identity.Name) {
			w.Run(5 * time.Second)
			w.trims("home")
		},
		"the friend was cut off for a while": func(w *towns, left identity.Name) {
			w.Cut("home", left)
			w.Run(resumption)
			w.Restore("home", left)
			w.Run(resumption)
		},
	}
	for name, meanwhile := range cases {
		t.Run(name, func(t *testing.T) {
			withEachFriendLeft(t, func(w *towns, left identity.Name) {
				w.write(0, "m1")
				meanwhile(w, left)
				w.Run(1200 * ms)
			}, "m1", "new")
		})
	}
}

func TestMailThatPilesUpIsKnownToEveryFriendAtOnce(t *testing.T) {
	withEachFriendLeft(t, func(w *towns, _ identity.Name) {
		w.write(0, "m1", "m2")
		w.Run(50 * ms)
	}, "m1", "m2", "new")
}

func TestTheNoteOfALetterThatHasEndedHoldsUpNoMail(t *testing.T) {
	for name, end := range map[string]func(w *towns, id string){
		"cancelled": func(w *towns, id string) { w.cancels(id); w.Run(2 * time.Second); w.Start("clinic") },
		"cancelled after a restart": func(w *towns, id string) {
			w.restart("home")
			w.opens("home")
			w.cancels(id)
			w.Run(5 * time.Second)
			w.Start("clinic")
		},
		"delivered to keys that are then replaced": func(w *towns, id string) {
			w.Start("clinic")
			w.become(resumption, "delivered", id)
			w.Kill("clinic")
			w.Announce("c1", w.Replace("clinic"))
			w.Start("clinic")
			w.Run(time.Minute)
		},
		"expired":   func(w *towns, id string) { w.Run(10 * time.Minute); w.Start("clinic") },
		"delivered": func(w *towns, id string) { w.Start("clinic"); w.become(resumption, "delivered", id) },
	} {
		t.Run(name, func(t *testing.T) {
			w := halfOpenTowns(t, 1)
			w.Run(5 * time.Second)
			w.Kill("clinic")
			id := w.accept(dueIn(labelled("clinic", "m1", 0), 10*time.Minute)).ID
			w.Run(5 * time.Second)
			end(w, id)
			w.each(w.Kill, "h1", "h2")
			w.restart("home", w.Wipe)
			w.opensHalf("home")
			w.become(resumption, "delivered", w.write(0, "new")...)
		})
	}
}

func TestNewMailPassesNoLetterThatHadNoNoteYet(t *testing.T) {
	knownissue.Expect(t, "A half-open node's new mail can stop an older message of which its friends in reach had no note")
	withEachFriendLeft(t, func(w *towns, _ identity.Name) { w.write(0, "m1") }, "m1", "new")
}
