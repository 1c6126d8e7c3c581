package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/node"
)

// churnsInLittleRoom has the half-open clinic take and free a megabyte, and keep much less at those friends and itself.
func (w *towns) churnsInLittleRoom(friends ...identity.Name) {
	w.t.Helper()
	w.churn(16)
	w.Run(5 * time.Second)
	size, _ := w.held("clinic", disk.Own, "")
	for _, friend := range friends {
		copies, _ := w.held(friend, "clinic", "")
		size = max(size, copies)
	}
	if size > 9*mail.MaxBody || !w.Node("clinic").HalfOpen() {
		w.t.Fatalf("a disk has %d bytes of its log, and half open is %t", size, w.Node("clinic").HalfOpen())
	}
}

// unreadAtTheFlood leaves a letter of h1 with only the clinic's friends.
func unreadAtTheFlood(t *testing.T, seed uint64, dark ...string) *towns {
	w := halfOpenTowns(t, seed)
	w.IgnoreInbox("clinic", true)
	w.Kill("c3")
	w.deliverFrom("h1", "unread")
	w.drownClinic(dark...)
	return w
}

func (w *towns) hasOnlyTheUnreadLetter() {
	w.t.Helper()
	w.opens("clinic")
	if m := w.clinicsMail(); len(m) != 1 || string(m[0].Body) != "unread" || m[0].Recovered {
		w.t.Errorf("the inbox has %d messages", len(m))
	}
}

func TestAHalfOpenNodeFreesSpaceAndKeepsAllFromBeforeItsLoss(t *testing.T) {
	for name, then := range map[string]func(w *towns){
		"on its own disk": func(w *towns) {
			w.restart("clinic")
			w.opensHalf("clinic")
			w.churnsInLittleRoom("c1", "c2")
			w.each(func(friend identity.Name) { w.restart(friend, w.Wipe) }, "c1", "c2")
		},
		"at its friends": func(w *towns) {
			w.restart("c1")
			w.churnsInLittleRoom("c1", "c2")
			w.restart("clinic", w.Wipe)
		},
	} {
		t.Run(name, func(t *testing.T) {
			threeSeeds(t, func(t *testing.T, seed uint64) {
				w := unreadAtTheFlood(t, seed)
				w.churnsInLittleRoom("c1", "c2")
				then(w)
				w.Start("c3")
				w.hasOnlyTheUnreadLetter()
			})
		})
	}
}

// A node that took them for a sign of a further loss would lose its era, and so its stamp.
func TestTrimmedBatchesAtAFriendAreNoSignOfALoss(t *testing.T) {
	w := unreadAtTheFlood(t, 1)
	w.churn(2)
	w.Kill("c2")
	w.churnsInLittleRoom("c1")
	before, _ := w.Node("clinic").KeyStamp(w.Now())
	w.Kill("clinic")
	w.each(w.Start, "c2", "clinic")
	w.Run(resumption)
	if after, err := w.Node("clinic").KeyStamp(w.Now()); after != before {
		t.Errorf("the stamp %s has become %q, %v", before, after, err)
	}
}

// c3 is on only while c2 is off, so the catch-up rules and then goes on in a further half-open term.
func TestTrimsAfterARulingCostNoHistory(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := unreadAtTheFlood(t, seed)
		w.churn(3)
		w.Kill("c2")
		w.Start("c3")
		w.Run(resumption)
		w.churnsInLittleRoom("c1", "c3")
		w.Kill("c1")
		w.Start("c2")
		w.hasOnlyTheUnreadLetter()
		w.Start("c1")
		w.replies("r1", "r1")
		if term, _ := w.Node("clinic").TermOfRun(0); mark.Term(term).AfterLoss() == mark.Term(term) {
			t.Error("it has lost history")
		}
	})
}

func TestAHalfOpenNodeKeepsMailForAReaderThatOnlyAbsentFriendsKnow(t *testing.T) {
	w := halfOpenTowns(t, 1)
	w.IgnoreInbox("clinic", true)
	w.Run(5 * time.Second)
	w.Kill("c3")
	w.Run(20 * time.Second)
	w.Do("clinic", func(n *node.Node, now time.Duration) { readers.Of(n).Add(now, "archive", func(error) {}) })
	w.Run(5 * time.Second)
	w.each(w.Kill, "c1", "c2")
	w.restart("clinic", w.Wipe)
	w.Start("c3")
	w.opensHalf("clinic")
	all, program := labels("m", 1, 8), &follower{towns: w, name: "program"}
	w.become(resumption, "delivered", w.write(mail.MaxBody, all...)...)
	program.has(all...)
	w.Disk("clinic").SetFree(disk.FullReserve/4 + 4*mail.MaxBody) // however short of room it is
	program.has(all...)
	w.each(w.Start, "c1", "c2")
	w.opens("clinic")
	w.Run(10 * time.Second)
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		if got, _, err := readers.Of(n).Inbox(now, "archive", "", 100); len(got) != len(all) {
			t.Errorf("that reader gets %d letters: %v", len(got), err)
		}
	})
}
