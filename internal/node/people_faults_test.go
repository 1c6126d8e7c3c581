package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mailbox"
	"harborline.example/voltmesh/internal/node"
)

// In these, the people are the clinic's.

var firstAna, secondAna = mail.Person{Name: "ana", Tray: 7}, mail.Person{Name: "ana", Tray: 8}

func (w *towns) changesPeople(change func(mailbox.People, time.Duration, func(error))) (err error) {
	w.t.Helper()
	done := false
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		change(n.People(), now, func(e error) { err, done = e, true })
	})
	w.within(resumption, "the change to be stored", func() bool { return done })
	return err
}

func (w *towns) adds(p mail.Person, want error) {
	w.t.Helper()
	err := w.changesPeople(func(all mailbox.People, now time.Duration, done func(error)) { all.Add(now, p, done) })
	if !errors.Is(err, want) {
		w.t.Fatalf("adding %+v got %v, want %v", p, err, want)
	}
}

// Otherwise a lost disk brings the first one's mail back under the name, and the second is given a token for it.
func TestANameIsGivenAgainOnlyOnceAFriendHasTheRemoval(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w := twoTowns(t, seed, 2, 10_000)
		w.adds(firstAna, nil)
		w.CutPower("c1")
		w.CutPower("c2")
		if err := w.changesPeople(func(all mailbox.People, now time.Duration, done func(error)) { all.Remove(now, firstAna, done) }); err != nil {
			t.Fatal(err)
		}
		w.adds(secondAna, mail.ErrNotAdded)
		w.restart("clinic")
		w.Run(resumption)
		w.adds(secondAna, mail.ErrNotAdded)
		w.adds(mail.Person{Name: "bob", Tray: 9}, nil)
		w.Start("c1")
		w.Run(resumption)
		w.adds(secondAna, nil)
	})
}

// behindAFullTray has couriers bring the clinic a letter for a person whose tray takes no more, and then m2 for her or for the node.
func behindAFullTray(t *testing.T, seed uint64, second string) (w *towns, ids []string) {
	w = twoTowns(t, seed, 2, 100_000)
	w.adds(firstAna, nil)
	w.fillsTray(firstAna)
	w.CutPower("clinic")
	photo := byCourier("", mail.MaxBody)
	photo.Person = "ana"
	for photos := range slices.Chunk(slices.Repeat([]mail.Offer{photo}, 249-63), 4) { // 249 overdraw it all the way
		ids := w.entrusts(photos...)
		w.turnOf("clinic", 0)
		w.Run(resumption)
		w.turnOf("home", 0)
		w.become(resumption, "delivered", ids...)
	}
	hers, next := byCourier("m1", 0), byCourier("m2", 0)
	hers.Person, next.Person = "ana", second
	ids = w.entrusts(hers, next)
	w.turnOf("clinic", time.Minute)
	return w, ids
}

func TestAReceiptTellsOfAFullTray(t *testing.T) {
	long.Test(t)
	threeSeeds(t, func(t *testing.T, seed uint64) {
		w, ids := behindAFullTray(t, seed, "")
		w.Run(resumption)
		w.turnOf("home", time.Minute)
		w.Run(handOver)
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, "m2")
		w.turnOf("home", time.Minute)
		w.become(resumption, "expired", ids[0])
		w.become(resumption, "delivered", ids[1])
	})
}

func TestMailForATrayThatIsOverdrawnAllTheWayWaitsForItsDeadline(t *testing.T) {
	knownissue.Expect(t, "Mail for a full person can still fail early")
	w, ids := behindAFullTray(t, 1, "")
	w.Start("home")
	w.become(2*resumption, "delivered", ids[1])
	w.Run(resumption)
	w.become(0, "pending", ids[0])
}

func TestAFullTrayHoldsUpNoCarriedMail(t *testing.T) {
	t.Parallel()
	w, _ := behindAFullTray(t, 1, "")
	w.reads(resumption, "m2")
}

func TestCarriedMailForAFullTrayWaitsIfItHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	w, ids := behindAFullTray(t, 1, "ana")
	w.Run(resumption)
	if err := w.finish(func(n *node.Node, now time.Duration, done func(error)) {
		_, cursor, _ := n.Tray(firstAna.Tray).Inbox(now, "", 10)
		read, _ := n.Tray(firstAna.Tray).Passed(now, []string{cursor})
		n.Free(now, read, done)
	}); err != nil {
		t.Fatal(err)
	}
	w.Run(2 * time.Minute)
	w.turnOf("home", time.Minute)
	w.become(resumption, "delivered", ids...)
}

func TestCouriersCarryAReplyToACarriedLetter(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.adds(firstAna, nil)
	w.CutPower("clinic")
	letter := byCourier("m1", 0)
	letter.Person = firstAna.Name
	w.entrusts(letter)
	w.turnOf("clinic", time.Minute)
	w.Run(resumption)
	carried := w.carrying()
	if w.Run(handOver); w.carrying() != carried {
		t.Fatal("couriers have mail that nobody has asked them to carry")
	}
	reply := w.Send("clinic", mail.Offer{To: "home", Body: []byte("reply"), Couriers: mail.WithCouriers})
	w.Run(handOver)
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		if o, err := n.Sent(now, reply.ID); err != nil || len(o.Carriage.Couriers) == 0 {
			t.Errorf("no courier has the reply: %+v, %v", o.Carriage, err)
		}
	})
	w.turnOf("home", time.Minute)
	w.within(resumption, "the reply", func() bool {
		return slices.ContainsFunc(w.Inbox("home"), func(m sim.Received) bool { return m.ID == reply.ID })
	})
}
