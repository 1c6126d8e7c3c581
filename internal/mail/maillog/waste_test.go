package maillog

import "testing"

func TestBodiesEarnNoMoreBatchesThanTheBudgetHolds(t *testing.T) {
	for _, c := range []struct {
		batches int
		budget  int64
		want    bool
	}{{25_000, 4 << 20, true}, {17_000, 4 << 20, false}, {25_000, 64 << 20, false}, {25_000, 0, false}, {80_000, 0, true}} {
		if got := (bulk{batches: c.batches, records: 128 << 20}).fragmented(c.budget); got != c.want {
			t.Errorf("a full inbox in %d batches, with a budget of %d: fragmented is %v", c.batches, c.budget, got)
		}
	}
}
