package node_test

import (
	"testing"
	"time"
)

func TestALetterIsNotDeliveredWhileNoFriendCanStoreThat(t *testing.T) {
	t.Parallel()
	for deadline, meanwhile := range map[time.Duration]string{time.Hour: "pending", time.Minute: "unconfirmed"} {
		w := twoTowns(t, 1, 1, 10_000)
		w.Kill("clinic")
		id := w.accept(due("clinic", "m1", deadline)).ID
		w.SetDiskFailing("h1", true)
		w.Start("clinic")
		uncopied := w.write(0, "m2")[0]
		w.reads(time.Minute, "m1", "m2")
		w.become(0, "delivered", w.accept(labelled("home", "to itself", 0)).ID)
		w.Run(2 * time.Minute)
		w.become(0, meanwhile, id)
		w.become(0, "pending", uncopied)
		w.SetDiskFailing("h1", false)
		w.become(resumption, "delivered", id, uncopied)
		w.reads(resumption, "m1", "m2")
	}
}

func TestALetterWithACopyDoesNotExpireWhileNoFriendCanStoreThat(t *testing.T) {
	bothWays(t, "the disk is lost", func(t *testing.T, lost bool) {
		w := twoTowns(t, 1, 1, 10_000)
		w.Kill("clinic")
		id := w.accept(due("clinic", "m1", time.Minute)).ID
		w.SetDiskFailing("h1", true)
		w.Run(2 * time.Minute)
		w.Start("clinic")
		w.write(0, "m2")
		w.reads(resumption, "m2")
		w.Run(time.Minute)
		before := w.state(id)
		if lost {
			w.Kill("clinic")
			w.lose("home", w.Wipe)
			w.Run(resumption)
			w.become(0, before, id)
			w.Start("clinic")
		}
		w.SetDiskFailing("h1", false)
		w.become(resumption, "expired", id)
		w.reads(resumption, "m2")
	})
}

// So a sender that had said "expired" would have to take it back.
func TestLimitLastCopyNothingShowsThatALetterWasRefusedWhileNoFriendCouldWrite(t *testing.T) {
	bothWays(t, "arrived", func(t *testing.T, arrived bool) {
		w := twoTowns(t, 1, 1, 10_000)
		w.Kill("clinic")
		id, truth := w.accept(due("clinic", "m1", 2*time.Minute)).ID, "expired"
		w.SetDiskFailing("h1", true)
		if w.restart("h1"); arrived {
			truth = "delivered"
			w.Start("clinic")
		}
		if w.Run(3 * time.Minute); !arrived {
			w.Start("clinic")
		}
		w.Run(time.Minute)
		w.become(0, "unconfirmed", id)
		w.each(w.Kill, "clinic", "home", "h1")
		w.Wipe("home")
		w.SetDiskFailing("h1", false)
		w.each(w.Start, "home", "h1")
		w.become(resumption, "unconfirmed", id)
		w.Start("clinic")
		w.become(resumption, truth, id)
	})
}
