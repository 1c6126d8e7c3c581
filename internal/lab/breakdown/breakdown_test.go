package breakdown

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mesh/relay"
)

func TestTheCausesOfAMessageWhoseFirstQuestionIsLost(t *testing.T) {
	const ms = time.Millisecond
	s := &scenario.Scenario{
		Nodes: []scenario.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, Towns: []string{""},
		Links:   []scenario.Link{{A: 0, B: 1, Delay: 7 * ms, KbitPerS: 1000}, {A: 1, B: 2, Delay: ms, KbitPerS: 1000}},
		Traffic: []scenario.Row{{At: 100 * ms, To: 1, Bytes: 900}},
	}
	trip := func(kind relay.Kind, from, to int, sent time.Duration, spent Parts) Trip {
		arrived := sent * ms
		for _, part := range spent {
			arrived += part
		}
		return Trip{Kind: kind, To: to, Path: []Stop{{from, sent * ms}, {to, arrived}}, Spent: spent}
	}
	plain := Parts{LeastDelay: 7 * ms, Airtime: 3 * ms}
	run := New(s, []Trip{
		trip(relay.Directory, 0, 1, 100, plain), trip(relay.Directory, 1, 0, 110, plain),
		{Kind: relay.Signal, To: 1, Path: []Stop{{0, 120 * ms}}, Lost: true},
		trip(relay.Signal, 0, 1, 920, plain),
		trip(relay.Signal, 2, 1, 940, Parts{LeastDelay: ms}), // another's
		trip(relay.Signal, 1, 0, 950, Parts{LeastDelay: 10 * ms, DeadLink: 40 * ms}),
		trip(relay.Body, 0, 1, 1005, plain),
		trip(relay.Keeping, 1, 2, 1015, Parts{LeastDelay: ms}), trip(relay.Keeping, 2, 1, 1021, Parts{LeastDelay: ms}),
	}, []Sync{{0, 1000 * ms, 1005 * ms}, {1, 1015 * ms, 1020 * ms}, {2, 1016 * ms, 1021 * ms}})
	waits := []report.Wait{{Took: 922 * ms}}

	want := [legs]Parts{
		lookUp:           {LeastDelay: 14 * ms, Airtime: 6 * ms},
		question:         {LeastDelay: 7 * ms, Airtime: 3 * ms, Repeated: 800 * ms},
		answer:           {LeastDelay: 7 * ms, LongerPath: 3 * ms, DeadLink: 40 * ms, Held: 20 * ms},
		body:             {LeastDelay: 7 * ms, Airtime: 3 * ms, Synced: 5 * ms},
		destinationsCopy: {LeastDelay: 2 * ms, Synced: 5 * ms},
	}
	if got := run.explain(waits[0]).spent; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
	if table := run.Table(waits); !regexp.MustCompile(`(?s)slowest 1%.* all +37\.0 .* 800\.0 +20\.0 +922\.0\n`).MatchString(table) {
		t.Errorf("got\n%s", table)
	}
	if story := run.Stories(waits, 5); !strings.Contains(story, "   signal of 0: a 20; never reached b\n * signal of 0: a 820 b 830\n * signal of 0: b 850 a 900; dead link 40\n") {
		t.Errorf("got\n%s", story)
	}
	waits[0].Parted = 800 * ms
	if story := run.Stories(waits, 5); !strings.Contains(story, "joined again at 0.900 s, took 122 ms:\n * signal of 0: a 20 b 30\n") {
		t.Errorf("a resume's story is\n%s", story)
	}
}
