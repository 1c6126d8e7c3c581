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

// The earlier releases noted nothing of it. Later batches of the same term must not count.
func TestAllOfAnEarlierReleasesLogCountsAsConfirmedAlone(t *testing.T) {
	of843aa44 := (&state{}).encode()
	of843aa44 = of843aa44[:len(of843aa44)-2] // it ends after marked
	l := &Log{}
	l.state, _ = parseState(of843aa44)
	l.adopt(find("a1 a2").found)
	if want := boot('a', 2).Mark; l.copier.answered != want || !l.restate {
		t.Fatalf("at the upgrade it goes up to %v, and is written: %t", l.copier.answered, l.restate)
	}
	l.state, _ = parseState(l.state.encode())
	if l.adopt(find("a1 a2 a3").found); l.copier.answered != boot('a', 2).Mark {
		t.Errorf("after a restart it goes up to %v", l.copier.answered)
	}
}

func TestACatchUpOfAnEarlierReleaseCountsAsBlind(t *testing.T) {
	b := (&term{id: 5, horizon: horizon{ends: []end{{place: 1}}}}).append(nil)
	now, _ := parseTerm(b)
	if earlier, err := parseTerm(b[:len(b)-1]); err != nil || now.lastBlind() != 0 || earlier.lastBlind() != 5 {
		t.Errorf("they are blind since %d and %d, %v", now.lastBlind(), earlier.lastBlind(), err)
	}
}
