package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
)

func lab(args ...string) (output string, err error) {
	var out bytes.Buffer
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(&out)
	root.SetErr(&out)
	err = root.Execute()
	return out.String(), err
}

func TestGenSimCheck(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, command := range []string{
		"gen --out graph --nodes 20 --seconds 5",
		"gen --out coast --links graph/links.csv --weather calm --load 3 --seconds 5",
		"sim coast --history history --report sim.json --cpuprofile cpu --memprofile mem",
		"check coast history --report check.json --html page",
	} {
		if output, err := lab(strings.Fields(command)...); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, output)
		}
	}
	files := map[string]string{}
	for _, name := range []string{"sim.json", "check.json", "page", "cpu", "mem"} {
		content, err := os.ReadFile(name)
		if files[name] = string(content); len(content) == 0 {
			t.Errorf("%s is empty (%v)", name, err)
		}
	}
	if files["sim.json"] != files["check.json"] {
		t.Errorf("sim reported\n%s\nand check reported\n%s", files["sim.json"], files["check.json"])
	}

	for want, spoil := range map[string]func(*history.History){
		"duplicated": func(h *history.History) { h.Reads = append(h.Reads, h.Reads[len(h.Reads)-1]) },
		"crashed":    func(h *history.History) { h.Measures.Counts = map[string]float64{"node_crashes": 1} },
	} {
		h, err := history.Load("history")
		if err != nil {
			t.Fatal(err)
		}
		spoil(h)
		if err := h.Save("spoilt"); err != nil {
			t.Fatal(err)
		}
		if output, err := lab("check", "coast", "spoilt", "--html", "page"); !errors.Is(err, errFailed) || !strings.Contains(output, want) {
			t.Errorf("want a failure for %q, got %v\n%s", want, err, output)
		}
		if page, _ := os.ReadFile("page"); !bytes.Contains(page, []byte(want)) || bytes.Contains(page, []byte("PASS")) {
			t.Errorf("the page does not fail for %q", want)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	t.Chdir(t.TempDir())
	for command, want := range map[string]string{
		"sim":                           "Usage: voltmesh-lab sim SCENARIO",
		"sim nowhere":                   "nowhere",
		"sim x --report missing/r.json": filepath.Join("missing", "r.json"),
		"sim x --html missing/r.html":   filepath.Join("missing", "r.html"),
		"gen":                           `"out"`,
		"gen --out x --weather drizzle": "drizzle",
	} {
		if _, err := lab(strings.Fields(command)...); err == nil || errors.Is(err, errFailed) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", command, err, want)
		}
	}
}
