package thin

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/long"
)

func TestAHomeFindsTheRateOfItsNarrowUplink(t *testing.T) {
	long.Test(t)
	const span = 6 * time.Minute
	setup := Uplink(scenario.NewMedium("dsl", scenario.Router, 8), 12, 0)
	for seed := range uint64(2) {
		play := func(name string) Result {
			return mustPlay(t, name, setup, Options{Seed: seed, Span: span, Patience: 5 * time.Minute, Bytes: 200})
		}
		if idle := play("idle"); idle.Air.Busy > span/10 {
			t.Errorf("seed %d: %s", seed, idle.Text)
		}
		if steady, flooded := play("load-1"), play("overload"); steady.Units < 40*span.Minutes() || flooded.Units < 0.6*steady.Units {
			t.Errorf("seed %d: %s; and %s", seed, steady.Text, flooded.Text)
		}
	}
}
