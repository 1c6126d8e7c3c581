package copies

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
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

func TestAnOldFriendThatAnswersButSendsNoBatchIsAskedAgain(t *testing.T) {
	fs := &Friends{listener: &Guard{copier: &Copier{}}, stance: &stance{phase: behind}, random: identity.Dice(identity.Seed{})}
	f := fs.roster.add(0, "a")
	f.restart(0, 1)
	f.greeted, f.answered = true, true
	f.book(0, &request{Message: keeper.Message{Verb: keeper.Fetch}})
	for _, at := range []time.Duration{forgottenAfter / 2, forgottenAfter} {
		if fs.Receive(at, "a", &keeper.Frame{Kind: keeper.Reply}); f.answered != (at < forgottenAfter) {
			t.Errorf("after %s, its answer stands: %v", at, f.answered)
		}
	}
}
