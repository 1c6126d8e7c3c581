package conversation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/mute"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

func TestThePageAloneLetsAHalfOpenNodeTakeMail(t *testing.T) {
	w := newTown(t, sim.Options{Check: true}, clinic, farm)
	w.markRead(clinic, w.get("opened")...)
	w.get("unopened")
	w.shows("opened unopened*")
	w.markRead(clinic, w.get("erased")...)
	w.eraseRead("")
	w.markRead(clinic, w.get("seen")...)
	w.until("the copies", w.covered)
	w.Kill(farm)
	w.restart(w.Wipe)
	w.get("new") // with no page open
	if w.alwaysShows("gap unopened* new*"); !w.boot.HalfOpen() {
		t.Fatal("the node is not half open")
	}
	w.Start(farm)
	w.until("the node to be whole", func() bool { return w.boot.Status().Mail.CaughtUp })
	w.alwaysShows("unopened* seen new*")
}

func TestAMessageThatWasReadStaysThoughItsSenderAbandonsIt(t *testing.T) {
	w := newTown(t, sim.Options{Check: true}, clinic, "shop")
	w.markRead(farm, w.arrive(farm, mail.Offer{}, "opened")...)
	old := w.Send(farm, mail.Offer{To: home, Body: []byte("old"), Deadline: 5 * time.Second})
	for w.inInbox() < 2 {
		w.Run(100 * time.Microsecond)
	}
	w.Cut(clinic, farm)
	w.wait(5 * time.Second)
	w.markRead(farm, old.ID)
	w.wait(5 * time.Second)
	w.shows("opened old")
	w.Kill("shop")
	w.restart(w.Wipe)
	w.Restore(clinic, farm)
	w.arrive(farm, mail.Offer{}, "new")
	w.Start("shop")
	w.until("the node to be whole", func() bool { return w.boot.Status().Mail.CaughtUp })
	w.shows("opened old new*")
	w.until("the copies", w.covered)
	w.restart()
	w.shows("opened old new*")
}

func TestAHalfOpenNodeErasesNoWaitingMessageThatItLacks(t *testing.T) {
	for name, erase := range map[string]func(b *Book, now time.Duration, seen string, done func(error)){
		"erasing what was read": (*Book).EraseRead,
		"removing its conversation": func(b *Book, now time.Duration, seen string, done func(error)) {
			b.Remove(now, "nobody", seen, func(_ int, err error) { done(err) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, sim.Options{Check: true}, clinic, farm)
			w.must(func(b *Book, now time.Duration, done func(error)) {
				b.Say(now, Draft{Offer: mail.Offer{To: "nobody", Body: []byte("waits"), IdempotencyKey: "k"}}, func(_ mail.Accepted, err error) { done(err) })
			})
			w.until("the copies", w.covered)
			w.Kill(farm)
			w.restart(w.Wipe)
			w.get("new")
			seen := w.read("").Cursor
			w.must(func(b *Book, now time.Duration, done func(error)) {
				erase(b, now, seen, func(err error) {
					if done(nil); !errors.Is(err, mail.ErrCatchingUp) {
						t.Errorf("it got %v", err)
					}
				})
			})
			w.Start(farm)
			w.until("the node to be whole", func() bool { return w.boot.Status().Mail.CaughtUp })
			w.wait(time.Second)
			if first := w.read("").Entries[0]; string(first.Body) != "waits" {
				t.Errorf("the page begins with %+v", first)
			}
		})
	}
}

func TestAHalfOpenNodeShowsNothingThatWasErased(t *testing.T) {
	knownissue.Expect(t, "A half-open node's page can show an erased message")
	w := newTown(t, sim.Options{Check: true}, clinic, farm)
	w.markRead(clinic, w.get("opened")...)
	ids := w.get("erased")
	w.until("the copies", w.covered)
	w.Kill(clinic)
	w.markRead(clinic, ids...)
	w.eraseRead("")
	w.Kill(farm)
	w.Start(clinic)
	w.restart(w.Wipe)
	w.wait(time.Minute)
	w.shows("gap")
}

func TestAHalfOpenNodeHidesAReadMessageWhoseErasureItLacks(t *testing.T) {
	w := newTown(t, sim.Options{Check: true}, clinic, farm)
	w.markRead(clinic, w.get("opened")...)
	w.markRead(clinic, w.get("unopened", "erased")[1])
	w.until("the copies", w.covered)
	w.Kill(clinic)
	w.eraseRead("")
	w.Kill(farm)
	w.Start(clinic)
	w.restart(w.Wipe)
	w.wait(time.Minute)
	if w.shows("gap unopened*"); !w.boot.HalfOpen() {
		t.Error("the node is not half open")
	}
}

func TestAHalfOpenNodeHidesAMessageOnceAnyFriendBringsItsErasure(t *testing.T) {
	w := newTown(t, sim.Options{Check: true}, clinic, farm, "shop")
	w.Kill("shop")
	w.markRead(clinic, w.get("opened")...)
	ids := w.get("unopened", "erased") // so the page's place does not move
	w.until("the copies", w.covered)
	w.Kill(clinic)
	w.markRead(clinic, ids[1])
	w.eraseRead("")
	w.Kill(farm)
	w.Start(clinic)
	w.restart(w.Wipe)
	w.wait(time.Minute)
	w.read("")
	w.Start(farm)
	w.wait(time.Minute)
	if w.shows("gap unopened*"); !w.boot.HalfOpen() {
		t.Error("the node is not half open")
	}
}

// onLoan leaves a half-open home, whose second Ana has the first one's tray. Only the farm knows better.
func onLoan(t *testing.T, keptBefore bool) *town {
	w := newTown(t, sim.Options{Check: true}, clinic, farm)
	w.Kill(farm)
	w.become("ana", 100)
	w.say(clinic, "earlier-holders")
	w.until("the copies", w.covered)
	w.Start(farm)
	w.wait(20 * time.Second)
	w.Kill(clinic)
	w.must(func(_ *Book, now time.Duration, done func(error)) {
		w.boot.People().Remove(now, mail.Person{Name: "ana", Tray: 100}, done)
	})
	w.become("ana", 101)
	if w.say(farm, "before"); !keptBefore {
		w.must((*Book).Erase)
	}
	w.wait(10 * time.Second)
	w.Kill(farm)
	w.Start(clinic)
	w.restart(w.Wipe)
	w.tray = mail.OwnTray
	w.wait(time.Minute)
	w.must(func(_ *Book, now time.Duration, done func(error)) { w.boot.People().Renew(now, "ana", done) })
	w.tray = 100
	w.wait(10 * time.Second)
	d := w.draft(clinic, long("meanwhile", 20_000))
	d.NewKey = true
	if _, err := w.offer(d); err != nil {
		t.Fatal(err)
	}
	return w
}

func (w *town) endLoan() {
	w.Start(farm)
	w.wait(2 * time.Minute)
	w.tray = 101
}

// hasTexts leaves out gaps and outcomes.
func (w *town) hasTexts(want string) {
	w.Helper()
	isNews := func(word string) bool { return word == "gap" || word == "delivered" }
	if got := strings.Join(slices.DeleteFunc(describe(w.read("").Entries), isNews), " "); got != want {
		w.Errorf("the page has %q, not %q", got, want)
	}
}

func TestARenewedPersonKeepsWhatSheWroteAndReadInATrayOnLoan(t *testing.T) {
	w := onLoan(t, true)
	w.getRead("answer")
	w.endLoan()
	w.alwaysShows(">before delivered >meanwhile delivered answer")
	w.must(func(_ *Book, now time.Duration, done func(error)) {
		again, _, err := w.readers(w.tray).Inbox(now, readers.Default, "", 10)
		if done(err); len(again) > 0 {
			t.Errorf("she gets %d messages again", len(again))
		}
	})
	w.loseDisk()
	w.shows(">before delivered >meanwhile delivered answer")
}

func TestHerLinesFollowHerWhenAFriendThatWasGivenUpEndsTheLoan(t *testing.T) {
	w := onLoan(t, true)
	if err := w.GiveUp(home, farm); err != nil {
		t.Fatal(err)
	}
	w.wait(time.Minute)
	w.say(clinic, "later")
	w.endLoan()
	w.hasTexts(">before >meanwhile >later")
}

func TestHerStartAndHerMutesFollowHerFromATrayOnLoan(t *testing.T) {
	w := onLoan(t, false)
	w.must((*Book).Begin)
	w.must(func(_ *Book, now time.Duration, done func(error)) {
		mute.List{Node: w.boot, Tray: w.tray}.Add(now, "shop", done)
	})
	w.endLoan()
	w.restart()
	if page := w.read(""); !page.Kept || !slices.Equal(page.Muted, []string{"shop"}) {
		t.Errorf("kept is %t, and she mutes %v", page.Kept, page.Muted)
	}
	w.hasTexts(">meanwhile")
}

func TestHerErasureFollowsHerFromATrayOnLoan(t *testing.T) {
	w := onLoan(t, true)
	w.markRead(clinic, w.get("erased")...)
	w.eraseRead("")
	w.get("unread")
	w.endLoan()
	for range 2 {
		w.hasTexts("unread*")
		w.restart()
	}
}

func TestAPageThatRanOnLoanWithNoStartOfHersGoesOn(t *testing.T) {
	w := onLoan(t, false)
	w.get("shown")
	w.hasTexts(">meanwhile shown*")
	w.endLoan()
	w.ackAll()
	w.must((*Book).Begin)
	w.hasTexts(">meanwhile shown*")
}
