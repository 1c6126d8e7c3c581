package signmodel

import (
	"strings"
	"testing"
)

func TestEachRuleHoldsAndIsNeeded(t *testing.T) {
	for run, broken := range map[Run]string{
		{Mounts: true, Without: DiskHasToken}:                    "it opens without mail that a disk still has",
		{Mounts: true, Without: TokenMoves}:                      "it opens without mail that a disk still has",
		{Copies: true, ReadOnly: true, Without: StopIsTakenBack}: "an old copy passes for the latest",
		{Stranger: true, Without: FirstStoreNeedsProof}:          "it shows another node's mail",
	} {
		_, trace := run.Check()
		story := strings.Join(trace, "; ")
		if t.Logf("%+v: %s", run, story); !strings.HasSuffix(story, broken) {
			t.Errorf("it does not end in %q", broken)
		}
		run.Without = 0
		states, trace := run.Check()
		if t.Log("with the rule there are", states, "states"); trace != nil {
			t.Errorf("%+v: %s", run, strings.Join(trace, "; "))
		}
	}
}
