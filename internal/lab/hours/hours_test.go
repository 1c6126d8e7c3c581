package hours

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// On a line of two homes, a shelter and two homes, the first writes to the last at midnight.
func TestPathsAndWholeNodesAgreeOnWhoCanBringALetter(t *testing.T) {
	s := &scenario.Scenario{Towns: []string{"a", "b"}}
	for i, name := range []string{"home-1", "home-2", "shelter", "home-3", "home-4"} {
		if s.Nodes = append(s.Nodes, scenario.Node{Name: name, Town: i / 3}); i > 0 {
			s.Links = append(s.Links, scenario.Link{A: i - 1, B: i, Delay: time.Millisecond, KbitPerS: 1000})
		}
	}
	for _, c := range []struct {
		starts [3]int // the hours of the other homes
		want   Shares
		most   float64
	}{
		{[3]int{1, 2, 3}, Shares{1, 1, 1}, 1},
		{[3]int{2, 3, 5}, Shares{0, 1, 1}, 1},
		{[3]int{2, 12, 13}, Shares{0, 0, 1}, 1},
		{[3]int{8, 12, 13}, Shares{0, 0, 0}, 0},
	} {
		o, err := New(s, Options{Dark: 1, Hours: 4, Letters: 1, Named: 1})
		if err != nil {
			t.Fatal(err)
		}
		o.start, o.letters = []int{0, 4 * c.starts[0], -1, 4 * c.starts[1], 4 * c.starts[2]}, []letter{{0, 4, 0}}
		played, err := o.Play(2 * time.Minute)
		if shares, most := o.ByPaths(); shares != c.want || most != c.most || played != c.want || err != nil {
			t.Errorf("with spells from %v, paths give %v of %v, and nodes %v, %v", c.starts, shares, most, played, err)
		}
	}
}
