package rolemodel

import (
	"testing"

	"harborline.example/voltmesh/internal/long"
)

func TestTheRulesHoldAndEachIsNeeded(t *testing.T) {
	long.Test(t)
	for _, r := range []run{
		{senderLoses: true, lapses: true}, {memberLoses: true, lapses: true}, {senderLoses: true, memberLoses: true},
		{without: onlyUnsent}, {without: moveTogether}, {without: stayTied, memberLoses: true},
		{without: noteFirst, senderLoses: true}, {without: pollLostKeys, senderLoses: true}, {without: pollInDoubt, senderLoses: true},
		{without: failInDoubt, senderLoses: true}, {without: barFirst, senderLoses: true},
		{without: heedEnds, senderLoses: true, lapses: true}, {without: distrustLosses, senderLoses: true, memberLoses: true},
	} {
		states, broken := r.check()
		if t.Logf("%+v: %d states. %s", r, states, broken); (broken == "") != (r.without == 0) {
			t.Fail()
		}
	}
}
