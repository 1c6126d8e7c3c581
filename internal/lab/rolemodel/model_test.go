package rolemodel

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/explore"
	"harborline.example/voltmesh/internal/long"
)

func TestTheRulesHoldAndEachIsNeeded(t *testing.T) {
	long.Test(t)
	for _, r := range []run{
		{senderLoses: true, lapses: true}, {memberLoses: true, lapses: true}, {senderLoses: true, memberLoses: true},
		{changes: true, memberLoses: true, lapses: true}, {without: onlyPresent, changes: true}, {without: backInPlace, senderLoses: true},
		{without: stayPassed, senderLoses: true}, {without: pollIfPassed, senderLoses: true, image: true},
		{without: onlyUnsent}, {without: moveTogether}, {without: stayTied, memberLoses: true},
		{without: noteFirst, senderLoses: true}, {without: pollLostKeys, senderLoses: true}, {without: pollInDoubt, senderLoses: true},
		{without: heedLasts, senderLoses: true}, {without: heedLostLasts, senderLoses: true}, {without: heedTaken, senderLoses: true},
		{without: yieldToLater, senderLoses: true},
		{senderLoses: true, image: true}, {without: callRoll, senderLoses: true, image: true}, {without: stayIfPassed, senderLoses: true, image: true},
		{without: barFirst, senderLoses: true},
		{without: heedEnds, senderLoses: true, lapses: true}, {without: distrustLosses, senderLoses: true, memberLoses: true},
	} {
		states, broken := r.check(25)
		if t.Logf("%+v: %d states. %s", r, states, broken); (broken == "") != (r.without == 0) || broken == explore.TableFull {
			t.Fail()
		}
	}
}
