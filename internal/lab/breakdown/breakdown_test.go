package breakdown

import (
	"regexp"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func TestTheCausesOfAMessageOfTwoPieces(t *testing.T) {
	const ms = time.Millisecond
	s := &scenario.Scenario{
		Nodes: []scenario.Node{{Name: "a"}, {Name: "b"}}, Towns: []string{""},
		Links: []scenario.Link{{A: 0, B: 1, Delay: 7 * ms, KbitPerS: 1000}},
		Traffic: []scenario.Row{
			{At: 100 * ms, To: 1, Bytes: 900},
			{At: 500 * ms, To: 1, Bytes: 10}, {At: 510 * ms, To: 1, Bytes: 10},
		},
	}
	pieces := []Piece{
		{To: 1, Bytes: 800, Left: 105 * ms, Arrived: 130 * ms, Delay: 7 * ms, Airtime: 6 * ms},
		{To: 1, Bytes: 200, Left: 125 * ms, Arrived: 150 * ms, Delay: 10 * ms, Airtime: 2 * ms},
		{To: 1, Bytes: 90, Left: 505 * ms, Arrived: 520 * ms, Delay: 7 * ms},
	}
	table := Table(s, []report.Wait{{Row: 0, Took: 61 * ms}}, pieces)
	want := `(?s)before leaving.* 5\.0\n.* 20\.0\n.* 7\.0\n.* 3\.0\n.* 2\.0\n.* 13\.0\nat the destination.* 11\.0\nmessages.* 1\n$`
	if !regexp.MustCompile(want).MatchString(table) {
		t.Errorf("got\n%s", table)
	}
	if table := Table(s, []report.Wait{{Row: 1, Took: 40 * ms}}, pieces); !regexp.MustCompile(` 0\n$`).MatchString(table) {
		t.Errorf("a message that shared its pair was counted:\n%s", table)
	}
}
