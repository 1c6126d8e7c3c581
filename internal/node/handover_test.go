package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mailbox"
)

// A letter waits through a blackout of all nodes, so no friend times it. One end comes back with a wrong clock.
func TestALetterReachesNoWrongHolderOfANameWhateverTheClocksSay(t *testing.T) {
	const off = 10 * time.Minute
	everyone := []string{"home", "clinic", "h1", "c1"}
	for _, end := range []identity.Name{"home", "clinic"} {
		for _, step := range []time.Duration{0, -off, time.Hour, -40 * 365 * 24 * time.Hour} {
			for _, forSecond := range []bool{false, true} {
				t.Run(fmt.Sprint(end, step, forSecond), func(t *testing.T) {
					t.Parallel()
					w, id := twoTowns(t, 1, 1, 10_000), ""
					w.adds(firstAna, nil)
					w.Kill("h1")
					if !forSecond {
						id = w.accept(forPerson("ana", "m1", 0)).ID
					}
					w.Run(time.Minute)
					w.changesPeople(func(all mailbox.People, now time.Duration, done func(error)) { all.Remove(now, firstAna, done) })
					w.adds(secondAna, nil)
					if w.Run(time.Minute); forSecond {
						id = w.accept(forPerson("ana", "m1", 0)).ID
					}
					w.each(w.Kill, "home", "clinic", "c1")
					w.Run(off)
					w.StepClock(end, step)
					w.each(w.Start, everyone...)
					w.Run(2 * resumption)
					owners, hers, outcome := len(w.emptiesTray(mail.Person{})), len(w.emptiesTray(secondAna)), w.outcomeOf(id)
					arrives, gone := forSecond && hers == 1, !forSecond && outcome.NoSuchPerson
					if want := map[bool]string{false: "expired", true: "delivered"}[arrives]; owners > 0 || hers > 0 && !arrives || w.state(id) != want ||
						outcome.NoSuchPerson && forSecond || step == 0 && !arrives && !gone {
						t.Errorf("the letter is %+v; the owner has %d, and the second Ana %d", outcome, owners, hers)
					}
					w.getsJust(secondAna, w.accept(forPerson("ana", "m2", 0)).ID)
				})
			}
		}
	}
}
