package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
)

func TestALetterThatMovesToAMemberBeforeIts202CountsItsCopies(t *testing.T) {
	for seed := range uint64(2) {
		net := townWithNurse(t, seed)
		net.Kill("first")
		var answers []*sim.Answer
		for range 600 {
			answers = append(answers, net.Send("home", toNurse("")))
			net.Run(7 * ms)
		}
		net.Run(5 * time.Second)
		for i, a := range answers {
			if a.Err != nil || a.Copies != 3 {
				t.Fatalf("seed %d: offer %d got %+v", seed, i, *a)
			}
		}
	}
}
