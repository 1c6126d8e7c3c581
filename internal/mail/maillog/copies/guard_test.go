package copies

import (
	"testing"
	"time"
)

func TestAStartWaitsItsWholeTimeForALinkedFriend(t *testing.T) {
	g := &Guard{openAt: openAfterBoot, friends: &Friends{heard: true, heardAt: ms}, roster: &roster{}}
	g.roster.add(0, "near").met = true
	slow := g.roster.add(0, "slow")
	if at := g.opensAt(); at != ms+openAfterAnswer {
		t.Errorf("with its link down, the log opens at %s", at)
	}
	if slow.up = true; g.opensAt() != openAfterBoot {
		t.Errorf("with its link up, the log opens at %s", g.opensAt())
	}
}

func TestARetryComesSoonerOnceALinkIsKnownToBeFaster(t *testing.T) {
	fs := &Friends{listener: &Guard{copier: &Copier{}}}
	f := fs.roster.add(0, "a")
	fs.LinkChanged(0, "a", true, 10*time.Minute, 1000, true)
	f.retry(0, false)
	fs.LinkChanged(time.Second, "a", true, ms, 1000, true)
	if f.retryAt > 2*lastRetry {
		t.Errorf("it tries again at %s", f.retryAt)
	}
}
