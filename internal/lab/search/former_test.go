package search

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/report"
)

func TestAWaitForFormerFriendsExplainsOnlyLossesAtItsOwnNode(t *testing.T) {
	trial := NewTrial(750200112, AtFriends)
	waited, _ := trial.play(healed(trial.Scenario, trial.Dead), nil)
	if len(waited.giveUps) == 0 || !waited.mayOnlyWait() {
		t.Fatalf("no node waits in %s", waited)
	}
	waits := trial.Nodes[waited.giveUps[0].Target].Name
	for ends, explained := range map[[2]string]bool{{waits, "a"}: true, {"a", waits}: true, {waits}: true, {"a", "b"}: false, {"a"}: false, {}: false} {
		if planted := waited; planted.withLoss(ends).mayOnlyWait() != explained {
			t.Errorf("a loss between %q is explained: %t", ends, !explained)
		}
	}
	if waited.found(report.Wrong, "planted", ""); waited.mayOnlyWait() {
		t.Error("a wrong answer is explained")
	}
}

func (r *Result) withLoss(ends [2]string) *Result {
	r.lostBetween = append([][2]string{ends}, r.lostBetween...)
	return r
}
