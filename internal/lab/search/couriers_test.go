package search

import "testing"

func TestCouriersKeepThePromisesAndOweSomething(t *testing.T) {
	t.Parallel()
	owed := 0.0
	Seeds(1, 12, AtCouriers, 2, func(r Result) {
		if len(r.Problems) > 0 {
			t.Error(r)
		} else {
			owed += r.Report.Counts["owed_by_couriers"]
		}
	})
	if t.Log(owed, " deliveries were owed"); owed == 0 {
		t.Error("so these seeds do not try couriers")
	}
}
