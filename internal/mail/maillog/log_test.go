package maillog

import "testing"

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
