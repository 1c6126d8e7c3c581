//go:build linux

package fleet

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/long"
)

// n0's letter needs over 12 s to cross the slow link to n4. n1's waits as long for n2, which is dead.
func TestNotesNameMailThatWaitsAlthoughAPathIsUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s, o := ring(), options(t)
	var notes bytes.Buffer
	o.Notes = &notes
	s.Nodes = append(s.Nodes, scenario.Node{Name: "n4"})
	s.Links = append(s.Links, scenario.Link{A: 3, B: 4, Delay: 5 * ms, KbitPerS: 32})
	s.Traffic = []scenario.Row{
		{At: 100 * ms, From: 0, To: 4, Bytes: 50_000, Deadline: time.Hour},
		{At: 500 * ms, From: 1, To: 2, Bytes: 10, Deadline: time.Hour},
	}
	s.Faults = []scenario.Fault{{Action: scenario.Kill, Target: 2}, {At: 12 * time.Second, Action: scenario.Start, Target: 2}}
	if _, err := Run(t.Context(), s, o, nil); err != nil {
		t.Fatal(err)
	}
	pairs := map[[2]string]bool{}
	for line := range bytes.Lines(notes.Bytes()) {
		var n note
		if err := json.Unmarshal(line, &n); err != nil {
			t.Fatal(err)
		}
		for _, h := range n.Held {
			if n.AtS < 15 {
				pairs[[2]string{n.Status.Name, h.To}] = h.WaitingFor != ""
			}
		}
	}
	if len(pairs) != 1 || !pairs[[2]string{"n0", "n4"}] {
		t.Errorf("the notes of the first 15 s name the mail of %v:\n%s", pairs, &notes)
	}
}
