package node_test

import (
	"testing"
	"time"
)

func TestALetterWithACopyIsNotDeliveredWhileNoFriendCanStoreThat(t *testing.T) {
	t.Parallel()
	for deadline, meanwhile := range map[time.Duration]string{time.Hour: "pending", time.Minute: "unconfirmed"} {
		w := twoTowns(t, 1, 1, 10_000)
		w.Kill("clinic")
		id := w.accept(due("clinic", "m1", deadline)).ID
		w.SetDiskFailing("h1", true)
		w.Start("clinic")
		w.become(time.Minute, "delivered", w.write(0, "m2")...)
		w.Run(time.Minute)
		w.become(0, meanwhile, id)
		w.SetDiskFailing("h1", false)
		w.become(resumption, "delivered", id)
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
		w.become(resumption, "delivered", w.write(0, "m2")...)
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
