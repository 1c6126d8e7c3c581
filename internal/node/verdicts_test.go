package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

func TestASendersFriendsDoNotFillTheDestinationsDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const letters = 40_000
	for name, free := range map[string]int64{"full": -disk.FullReserve * 7 / 8, "unwritable": -disk.FullReserve} {
		w := twoTowns(t, 1, 1, 1_000_000)
		w.IgnoreInbox("clinic", false)
		w.Disk("clinic").SetFree(disk.FullReserve/4 + 512<<10)
		w.Disk("h1").SetFree(free)
		w.flood(letters, func(int) mail.Offer { return labelled("clinic", "reading", 0) })
		if !w.RunUntil(time.Minute, func() bool { return len(w.Inbox("clinic")) == letters }) {
			t.Errorf("with a friend that is %s, %d of %d arrived, though all of those were acknowledged", name, len(w.Inbox("clinic")), letters)
		}
		deliverSize(t, w.Network, "c1", "clinic", mail.MaxBody, resumption)
	}
}
