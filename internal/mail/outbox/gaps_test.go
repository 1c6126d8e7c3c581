package outbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/knownissue"
)

// The store says nothing of these gaps, as when an earlier release has noted as many others.
func TestEachGapInTheLogIsCaughtUpOnOnce(t *testing.T) {
	for lost := range uint64(5) {
		s := newScript(t)
		s.absent = true
		_, first := s.Own.Span(disk.Own)
		for range 5 {
			s.offer(1, 1, time.Hour)
		}
		s.Wait(time.Second)
		for _, index := range []uint64{first + lost, first + (lost+1)%5} {
			s.Own.Damage(func(_ string, i uint64) bool { return i == index })
			for _, news := range []bool{true, false} {
				term := s.Log.Term()
				if s.restart(); s.Log.Term() != term != news || s.o.pending != 5 {
					t.Fatalf("without record %d it has %d letters, and a catch-up is %t", index, s.o.pending, s.Log.Term() != term)
				}
			}
		}
	}
}

func TestAnOldStoreThatNamesNoOwnerIsKnownAfterManyTrims(t *testing.T) {
	knownissue.Expect(t, "A very old copy of data/ from 245135b keeps its node closed")
	s := newScript(t)
	s.Own.Size = 1 << 19
	s.offer(1, 1, time.Hour)
	s.takeAll()
	old := s.Own.Clone()
	for range 2 {
		s.restart()
		s.churn()
	}
	if s.Boot(old, disk.Origin{Suspect: "it is a copy", Unproven: true}); !s.Log.Open() {
		t.Error(s.Log.Closed(s.Now))
	}
}
