package maillog

import (
	"testing"
	"time"
)

func TestAStartWaitsItsWholeTimeForALinkedFriend(t *testing.T) {
	l := &Log{openAt: openAfterBoot, heard: true, heardAt: ms}
	l.roster.add(0, "near").met = true
	slow := l.roster.add(0, "slow")
	if at := l.opensAt(); at != ms+openAfterAnswer {
		t.Errorf("with its link down, the log opens at %s", at)
	}
	if slow.up = true; l.opensAt() != openAfterBoot {
		t.Errorf("with its link up, the log opens at %s", l.opensAt())
	}
}

func TestARetryComesSoonerOnceALinkIsKnownToBeFaster(t *testing.T) {
	l := &Log{}
	l.copier.row = &l.row
	f := l.roster.add(0, "a")
	l.LinkChanged(0, "a", true, 10*time.Minute, 1000, true)
	f.retry(0, false)
	l.LinkChanged(time.Second, "a", true, ms, 1000, true)
	if f.retryAt > 2*lastRetry {
		t.Errorf("it tries again at %s", f.retryAt)
	}
}

func TestTheRoundTripOfALongLinkIsNoBacklog(t *testing.T) {
	const roundTrip = 4 * time.Second
	l := &Log{}
	l.copier.row, l.batches = &l.row, []*batch{{}}
	l.batches[0].Place, l.batches[0].Last, l.batches[0].key.Place = 1, 1, 1
	l.roster.add(0, "a")
	l.LinkChanged(0, "a", true, roundTrip, 1000, true)
	for _, late := range []time.Duration{0, time.Second} {
		if _, wait := l.Backlog(roundTrip + late); wait != late {
			t.Errorf("a copy that is %s late has waited %s", late, wait)
		}
	}
}
