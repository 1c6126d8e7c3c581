package thin

import (
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
)

func TestEveryPlayMeasuresSomethingAndRepeats(t *testing.T) {
	o := Options{Seed: 1, Span: 2 * time.Minute, Patience: 5 * time.Minute, Bytes: 200, AMinute: 10}
	pair, uplink := Channel(scenario.NewMedium("air", scenario.KISS, 50), 2, false, 0), Uplink(scenario.NewMedium("dsl", scenario.Router, 500), 3, 0)
	play := func(name string, s Setup) Result {
		r, err := Play(name, s, o, func(log *Log) (Network, error) { return Simulate(s.Scenario, sim.Options{Seed: o.Seed}, log) })
		if err != nil || r.Wrong > 0 || r.Air.All().Frames == 0 || strings.Contains(r.Text, "never") || strings.Contains(r.Text, "before this") {
			t.Errorf("%s: %+v, %v", name, r, err)
		}
		return r
	}
	for _, name := range Plays {
		if r := play(name, pair); (r.Air.Causes["mail: body"].Bytes == 0) != (name == "idle") {
			t.Errorf("%s: the causes are %v", name, r.Air.Causes)
		}
	}
	if first, second := play("start", uplink), play("start", uplink); first.Text != second.Text {
		t.Errorf("one seed gave %q and %q", first.Text, second.Text)
	}
}

func TestTheLogCountsWrongAnswers(t *testing.T) {
	var l Log
	text := l.newText(0, [2]int{0, 1}, 12)
	l.Read(1, 2, text.Body)
	l.Read(1, 1, text.Body[:8])
	l.Read(1, 1, nil)
	l.Read(2, 1, text.Body)
	l.Read(3, 1, text.Body)
	l.Settled(4, text, false)
	if reads, _, wrong := l.counts(); reads != 1 || wrong != 5 || text.read != 2 {
		t.Errorf("%d reads and %d wrong answers; read at %d", reads, wrong, text.read)
	}
}
