package main

import (
	"os"
	"strings"
	"testing"
)

func TestRivalsAndPlots(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, command := range []string{
		"gen --out coast --nodes 30 --seconds 30 --load 5",
		"rival priced coast --report p.json --history p.history",
		"rival electric coast --report e.json --history e.history",
		"plot latency --out latency.svg Prices=p.json e.json",
		"plot links coast --out links.svg Prices=p.history e.history",
		"plot state --out state.svg Prices=p.json e.json",
	} {
		if output, err := lab(strings.Fields(command)...); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, output)
		}
	}
	for _, name := range []string{"latency.svg", "links.svg", "state.svg"} {
		if svg, err := os.ReadFile(name); !strings.Contains(string(svg), ">Prices") || !strings.Contains(string(svg), ">e") {
			t.Errorf("%s does not name both runs (%v):\n%s", name, err, svg)
		}
	}
	for command, want := range map[string]string{
		"rival fastest coast":                "least-delay, priced or electric",
		"plot pie":                           `unknown command "pie"`,
		"plot latency --out x.svg p.history": "p.history is not a report",
	} {
		if _, err := lab(strings.Fields(command)...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", command, err, want)
		}
	}
}
