package main

import (
	"cmp"
	"fmt"
	"strings"

	"harborline.example/voltmesh/client"
)

// An overview is a sweep with all that can be said of its names together.
type overview struct {
	client.Sweep
	Warning  int            `json:"warning"`
	Towns    []*town        `json:"towns"`
	Versions map[string]int `json:"versions"`

	versions, codes []string       // in the order of the list
	counts          map[string]int // of each warning's code
}

type town struct {
	Name   string `json:"name"`
	Names  int    `json:"names"`
	Silent int    `json:"silent"`
	// Together says that so many are silent that they most likely have one cause, such as a bridge or the power.
	Together bool `json:"silent_together"`

	nodes []client.NodeHealth
}

func newOverview(sweep client.Sweep, townOf map[string]string) overview {
	o, towns := overview{Sweep: sweep, Versions: map[string]int{}, counts: map[string]int{}}, map[string]*town{}
	for _, n := range sweep.Nodes {
		t := towns[townOf[n.Name]]
		if t == nil {
			t = &town{Name: townOf[n.Name]}
			towns[t.Name], o.Towns = t, append(o.Towns, t)
		}
		if t.Names, t.nodes = t.Names+1, append(t.nodes, n); n.State == client.NodeSilent {
			t.Silent++
		} else if len(n.Warnings) > 0 {
			o.Warning++
		}
		for _, code := range n.Warnings {
			if o.counts[cell(code)]++; o.counts[cell(code)] == 1 {
				o.codes = append(o.codes, cell(code))
			}
		}
		t.Together = t.Silent >= 2 && 2*t.Silent >= t.Names
		if v := versionOf(n); n.Answered {
			if o.Versions[v]++; o.Versions[v] == 1 {
				o.versions = append(o.versions, v)
			}
		}
	}
	return o
}

// versionOf leaves out the compiler and the processor.
func versionOf(n client.NodeHealth) string {
	if n.State == client.NodeEarlier {
		return "0.6 or earlier"
	}
	release, _, _ := strings.Cut(n.Version, " ")
	return cell(release)
}

func cell(text string) string { return printable(strings.ReplaceAll(text, "\t", " "), " ") }

// weaknesses are no warnings, but show where the next storm will hurt.
var weaknesses = []struct {
	words string
	of    func(client.NodeHealth) bool
}{
	{"one friend", func(n client.NodeHealth) bool { return n.FriendsUp == 1 }},
	{"full link", func(n client.NodeHealth) bool { return n.FullLinks > 0 }},
}

func remarksOn(n client.NodeHealth) (remarks []string) {
	for _, code := range n.Warnings {
		remarks = append(remarks, cell(code))
	}
	for _, w := range weaknesses {
		if n.State == client.NodeAnswered && w.of(n) {
			remarks = append(remarks, w.words)
		}
	}
	return remarks
}

var healthTitles = []string{"NAME", "STATE", "FRIENDS UP", "VERSION", "REMARKS"}

func cellsOf(n client.NodeHealth) []string {
	friends := either(n.State == client.NodeAnswered, fmt.Sprint(n.FriendsUp, " of ", n.Friends), "-")
	return []string{n.Name, either(n.Answered, "up", string(n.State)), friends, cmp.Or(versionOf(n), "-"), strings.Join(remarksOn(n), ", ")}
}

// listed leaves the nodes that are well out of a long list.
func (o overview) listed(n client.NodeHealth) bool {
	const long = 200
	return len(o.Nodes) <= long || !n.Answered || len(remarksOn(n)) > 0
}

// findings are pairs of a topic and a text.
func (o overview) findings() (all [][2]string) {
	add := func(topic, format string, args ...any) {
		all = append(all, [2]string{topic, fmt.Sprintf(format, args...)})
	}
	add("names", "%s; %d with warnings", tallyOf(o.Answered, o.Silent, o.Waiting), o.Warning)
	for _, t := range o.Towns {
		if t.Together {
			add("silent together", "%s: %d of %d", cell(t.Name), t.Silent, t.Names)
		}
	}
	for _, code := range o.codes {
		add("warning", "%s: %d", code, o.counts[code])
	}
	for _, w := range weaknesses {
		count := 0
		for _, n := range o.Nodes {
			if n.State == client.NodeAnswered && w.of(n) {
				count++
			}
		}
		if count > 0 {
			add(w.words, "%d", count)
		}
	}
	for _, v := range o.versions {
		add("version", "%s: %d", v, o.Versions[v])
	}
	return all
}

// rows end in the findings, which a terminal then still shows.
func (o overview) rows() []string {
	rows := []string{strings.Join(healthTitles, "\t")}
	for _, n := range o.Nodes {
		if o.listed(n) {
			rows = append(rows, strings.Join(cellsOf(n), "\t"))
		}
	}
	rows = append(rows, "")
	for _, f := range o.findings() {
		rows = append(rows, f[0]+"\t"+f[1])
	}
	return rows
}
