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
