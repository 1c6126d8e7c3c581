package outbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
)

func TestANodeInDoubtWaitsForALateDiskAlsoAfterAnOrderlyStop(t *testing.T) {
	s := newScript(t)
	s.offer(1, 10, time.Hour)
	s.Wait(time.Minute)
	end := s.Log.Copier.End()
	s.Friends[0].Dark = true
	s.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is empty", Unmounted: true, End: end})
	if err := s.Log.Guard.GiveUp(s.Now, "a"); err != nil || end == "" {
		t.Fatal(end, err)
	}
	if s.Wait(time.Minute); s.Log.Open() {
		t.Error("it has opened, and would be closed for good once the disk is mounted")
	}
}
