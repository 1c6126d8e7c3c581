package conversation

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

func TestARenewalThatGivesANewTrayListsTheLastOnesConversations(t *testing.T) {
	w := started(t)
	w.become("ana", 100)
	w.getRead("dose")
	w.until("the copies", w.covered)
	w.Kill(home)
	w.RestoreBackup(home)
	w.Start(home)
	w.shows("gap dose")
	w.must(func(_ *Book, now time.Duration, done func(error)) {
		w.shelf.RenewHolder(now, mail.Person{Name: "ana", Tray: 101 | mail.OnLoan}, done)
	})
	w.event(func(now time.Duration) {
		if her, _ := w.boot.People().Find(now, "ana"); her.Tray == w.tray {
			t.Fatal("she has kept her tray")
		}
		if _, err := w.boot.People().Find(now, w.tray.StandInName()); err != nil || !w.boot.Tray(w.tray).Empty() {
			t.Errorf("the conversations alone must give it a stand-in: %v", err)
		}
	})
	w.shows("gap dose")
}
