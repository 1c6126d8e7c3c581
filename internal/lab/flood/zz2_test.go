//go:build zz

package flood_test

import (
	"fmt"
	"testing"

	"harborline.example/voltmesh/internal/lab/gen"
)

func TestY(t *testing.T) {
	s, _ := gen.Coast(gen.Options{Nodes: 200, Weather: "calm", Load: 1, Seconds: 25, Seed: 2})
	for v, n := range s.Nodes {
		if n.Name == "clinic-4" || n.Name == "home-144" {
			fmt.Println(n)
			for _, e := range s.Edges()[v] {
				fmt.Println("  ", s.Nodes[e.Friend].Name, s.Nodes[e.Friend].Town, s.Links[e.Link])
			}
		}
	}
}
