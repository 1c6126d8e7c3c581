package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
)

func TestADestinationFullOfVerdictsTakesMailOnceTheyAreSettled(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 1_000_000)
	w.IgnoreInbox("clinic", false)
	w.Disk("clinic").SetFree(disk.FullReserve/4 + 512<<10)
	w.Disk("h1").SetFree(-disk.FullReserve * 7 / 8)
	letters := 0
	arrived := func() bool { return len(w.Inbox("clinic")) == letters }
	for letters < 40_000 && w.RunUntil(resumption, arrived) {
		w.flood(100, func(int) mail.Offer { return labelled("clinic", "reading", 0) })
		letters += 100
	}
	w.Disk("h1").SetFree(1 << 30)
	if !w.RunUntil(2*time.Minute, arrived) {
		t.Errorf("%d of %d arrived, though the sender's friend has room again", len(w.Inbox("clinic")), letters)
	}
}
