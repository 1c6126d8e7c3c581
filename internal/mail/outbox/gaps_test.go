package outbox

import (
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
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

// Nothing tells it from a stranger's.
func TestAStoreThatNamesNoOwnerAndThatFriendsHaveForgottenNeedsItsOwnersWord(t *testing.T) {
	s := newScript(t)
	s.Own.Size = 1 << 19
	s.offer(1, 1, time.Hour)
	s.takeAll()
	old := s.Own.Clone()
	for range 2 {
		s.restart()
		s.churn()
	}
	if s.Boot(old, disk.Origin{Suspect: "it is a copy", Unproven: true}); s.Log.Open() || !strings.Contains(s.Log.Closed(s.Now).Cause, "data-is-mine") {
		t.Fatal(s.Log.Closed(s.Now))
	}
	if s.Boot(s.Own.Memory, disk.Origin{Suspect: "it is a copy"}); !s.Log.Open() {
		t.Error(s.Log.Closed(s.Now))
	}
}

func TestGivingUpAFriendOpensANodeWhoseMountHidesNothing(t *testing.T) {
	for _, hides := range []bool{false, true} {
		s := newScript(t)
		mounted := s.Own.Clone()
		s.Friends[1].Dark, s.Friends[2].Dark = hides, hides
		s.offer(1, 1, time.Hour)
		s.Wait(time.Minute)
		s.Friends[0].Dark, s.Friends[1].Dark, s.Friends[2].Dark = true, false, false
		s.Boot(mounted, disk.Origin{Suspect: "it is older than the mark", Unmounted: true, Hidden: true, End: s.Log.Copier.End()})
		if err := s.Log.Guard.GiveUp(s.Now, "a"); err != nil {
			t.Fatal(err)
		}
		if s.Wait(time.Minute); s.Log.Open() == hides {
			t.Errorf("if it hides a letter is %v: %v", hides, s.Log.Closed(s.Now))
		}
	}
}

// A node that was killed has left no word of where the hidden log ends. That may have the last copy of what the friend held.
func TestAKilledNodeThatGivesAFriendUpWaitsForWhatItsMountHides(t *testing.T) {
	s := newScript(t)
	s.Friends[0].Dark = true
	s.Boot(s.Own.Memory, disk.Origin{Suspect: "it is older than the mark", Unmounted: true, Hidden: true})
	if err := s.Log.Guard.GiveUp(s.Now, "a"); err != nil {
		t.Fatal(err)
	}
	if s.Wait(time.Minute); s.Log.Open() || !strings.Contains(s.Log.Closed(s.Now).Cause, "delete data.unmounted") {
		t.Fatal(s.Log.Closed(s.Now))
	}
	if s.Boot(s.Own.Memory, disk.Origin{Suspect: "it is older than the mark", Resumed: true}); !s.Log.Open() {
		t.Error(s.Log.Closed(s.Now))
	}
}

func TestAGiveUpOutlastsARestartWhileTheDiskIsAbsent(t *testing.T) {
	for _, sameAbsence := range []bool{false, true} {
		s := newScript(t)
		s.Friends[0].Dark = true
		s.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is empty", Unmounted: true})
		if err := s.Log.Guard.GiveUp(s.Now, "a"); err != nil {
			t.Fatal(err)
		}
		s.Wait(time.Second)
		s.Boot(s.Own.Memory, disk.Origin{Suspect: "it is older than the mark", Resumed: sameAbsence}) // the disk has been given up too
		if s.Wait(time.Minute); (s.Log.Open() && !s.Log.HalfOpen()) != sameAbsence {
			t.Errorf("if it is the same absence is %v: %v", sameAbsence, s.Log.Closed(s.Now))
		}
	}
}
