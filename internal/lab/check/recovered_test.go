package check

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func recovered(r *history.Read) { r.Recovered = true }

// wiping has mail go from node 0 to node 2, whose only friend is node 1.
func wiping(nodes ...int) run {
	r := line(3)
	for _, node := range nodes {
		r.loseDisk(scenario.Wipe, node, 3)
	}
	return r
}

func TestAMarkNeedsFaultsThatExplainIt(t *testing.T) {
	for name, c := range map[string]struct {
		wiped   []int
		offered float64
		want    []string
	}{
		"no fault":                       {nil, 1, []string{"false_status"}},
		"one disk":                       {[]int{2}, 1, []string{"false_status"}},
		"the sender and its friend":      {[]int{0, 1}, 1, []string{"false_status"}},
		"a letter from after the loss":   {[]int{1, 2}, 7, []string{"false_status"}},
		"the destination and its friend": {[]int{1, 2}, 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := wiping(c.wiped...)
			first := r.send(c.offered, 0, 2)
			r.send(8, 0, 2).deliver(9)
			first.deliver(10, recovered)
			r.expect(t, c.want...)
		})
	}
}

func TestLostDisksExcuseNoOrderWithoutAMark(t *testing.T) {
	r := wiping(1, 2)
	first := r.send(1, 0, 2)
	r.send(8, 0, 2).deliver(9)
	first.deliver(10)
	r.expect(t, "reordered")
}

func TestAMarkExcusesADoubleOnlyPastWhatACursorNames(t *testing.T) {
	for between, want := range map[int][]string{cursorNames - 1: {"duplicated"}, cursorNames: nil} {
		r := wiping(1, 2)
		first := r.send(1, 0, 2).deliver(2)
		for range between {
			r.send(8, 0, 2).deliver(9)
		}
		first.read(10, recovered)
		r.expect(t, want...)
	}
}
