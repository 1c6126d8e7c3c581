package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A file is one of a scenario's tables.
type file struct {
	name     string
	columns  []string
	required int // of the columns, from the first
	limit    int // of rows
	read     func(*loader, *table)
}

var (
	nodesFile   = file{"nodes.csv", []string{"name", "town", "x_km", "y_km"}, 2, MaxNodes, (*loader).nodes}
	linksFile   = file{"links.csv", []string{"a", "b", "kind", "delay_ms", "kbit_s", "loss", "medium"}, 6, MaxLinks, (*loader).links}
	trafficFile = file{"traffic.csv", []string{"at_ms", "from", "to", "bytes", "deadline_s", "urgent"}, 5, MaxRows, (*loader).traffic}
	faultsFile  = file{"faults.csv", []string{"at_ms", "action", "a", "b"}, 4, MaxRows, (*loader).faults}
)

// Read loads the scenario in a folder. Nodes are numbered in the order of nodes.csv, then as links.csv names them.
func Read(dir string) (*Scenario, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, fmt.Errorf("a scenario is a folder with links.csv in it: %w", err)
	}
	l := newLoader(&Scenario{})
	for _, f := range []file{nodesFile, linksFile, mediaFile, trafficFile, faultsFile} {
		found := slices.DeleteFunc(slices.Clone(entries), func(e fs.DirEntry) bool { return !strings.EqualFold(e.Name(), f.name) })
		switch {
		case len(found) > 1:
			err = fmt.Errorf("%s has both %s and %s", dir, found[0].Name(), found[1].Name())
		case len(found) == 1:
			err = l.load(f, filepath.Join(dir, found[0].Name()))
		case f.name == linksFile.name:
			err = fmt.Errorf("%s has no links.csv", dir)
		}
		if err != nil {
			return nil, err
		}
	}
	l.shareMedia()
	return l.Scenario, nil
}

// ReadLinks loads a scenario that has only the links in a file.
func ReadLinks(path string) (*Scenario, error) {
	l := newLoader(&Scenario{})
	if err := l.load(linksFile, path); err != nil {
		return nil, err
	}
	l.shareMedia()
	return l.Scenario, nil
}

// ParseFault reads a fault as a person types it. For an action on a node, b is empty. The time is left at zero.
func (s *Scenario) ParseFault(action, a, b string) (Fault, error) {
	return newLoader(s).fault(action, a, b)
}

// A loader is a scenario with the indices that reading needs.
type loader struct {
	*Scenario
	nodeNamed map[string]int
	townNamed map[string]int
	linkOf    map[[2]int]int

	labels     []*label
	labelNamed map[string]*label
}

func newLoader(s *Scenario) *loader {
	l := &loader{s, s.Index(), map[string]int{}, map[[2]int]int{}, nil, map[string]*label{}}
	for i, link := range s.Links {
		l.linkOf[pair(link.A, link.B)] = i
	}
	return l
}

func pair(a, b int) [2]int { return [2]int{min(a, b), max(a, b)} }

func fold(word string) string { return strings.ToLower(strings.TrimSpace(word)) }

func (l *loader) load(f file, path string) error {
	in, err := os.Open(path)
	if err != nil {
		return err
	}
	defer in.Close()
	info, err := in.Stat()
	if err != nil {
		return err
	}
	if info.Size() > maxFileBytes {
		return fmt.Errorf("%s is larger than %d GiB", path, maxFileBytes>>30)
	}
	t := newTable(path, in, f.columns, f.required, f.limit)
	f.read(l, t)
	return t.err
}

func (l *loader) addNode(t *table, name, town string, x, y float64) int {
	if name == "" || len(name) > MaxName || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789-") != "" {
		t.fail("%.80q is not a name: a name has 1 to %d letters (a to z), digits and hyphens", name, MaxName)
	}
	if len(l.Nodes) == MaxNodes {
		t.fail("more than %d nodes", MaxNodes)
	}
	index, known := l.townNamed[town]
	if !known {
		index = len(l.Towns)
		l.townNamed[town], l.Towns = index, append(l.Towns, town)
	}
	name = strings.Clone(name)
	l.nodeNamed[name], l.Nodes = len(l.Nodes), append(l.Nodes, Node{Name: name, Town: index, X: x, Y: y})
	return len(l.Nodes) - 1
}

func (l *loader) node(name string) (int, error) {
	if v, ok := l.nodeNamed[fold(name)]; ok {
		return v, nil
	}
	return 0, fmt.Errorf("no node is named %.80q", name)
}

func (l *loader) nodes(t *table) {
	coordinate := func(column int) float64 {
		if t.text(column) == "" {
			return 0
		}
		return t.number(column, -1e6, 1e6)
	}
	for t.next() {
		name := fold(t.word(0))
		if name == "total" && t.text(1) == "" {
			t.fail("this looks like a row of sums: remove it, or give the node a town")
		}
		if _, again := l.nodeNamed[name]; again {
			t.fail("%s is listed twice", name)
		}
		l.addNode(t, name, fold(t.text(1)), coordinate(2), coordinate(3))
	}
}

func (l *loader) links(t *table) {
	end := func(column int) int {
		name := fold(t.word(column))
		if v, ok := l.nodeNamed[name]; ok {
			return v
		}
		return l.addNode(t, name, "", 0, 0)
	}
	for t.next() {
		a, b := end(0), end(1)
		kind := slices.Index(kindNames, fold(t.text(2)))
		_, again := l.linkOf[pair(a, b)]
		switch {
		case a == b:
			t.fail("%s is linked to itself", l.Nodes[a].Name)
		case again:
			t.fail("the link between %s and %s is listed twice", l.Nodes[a].Name, l.Nodes[b].Name)
		case kind < 0:
			t.fail("kind is %.40q, which is not one of %s", t.text(2), strings.Join(kindNames, ", "))
		}
		l.linkOf[pair(a, b)] = len(l.Links)
		l.Links = append(l.Links, Link{A: a, B: b, Kind: Kind(kind),
			Delay: t.duration(3, time.Millisecond, 0, MaxDelay), KbitPerS: l.rate(t, Kind(kind)), Loss: t.number(5, 0, 1)})
	}
	if len(l.Links) == 0 {
		t.fail("there are no links")
	}
}

func (l *loader) traffic(t *table) {
	end := func(column int) int {
		v, err := l.node(t.word(column))
		if err != nil {
			t.fail("%w", err)
		}
		return v
	}
	for t.next() {
		l.Traffic = append(l.Traffic, Row{
			At: t.duration(0, time.Millisecond, 0, MaxTime), From: end(1), To: end(2), Bytes: t.whole(3, 0, MaxBody),
			Deadline: t.duration(4, time.Second, MinDeadline, MaxDeadline), Urgent: t.text(5) != "" && t.whole(5, 0, 1) == 1,
		})
	}
	SortRows(l.Traffic)
}

func (l *loader) fault(action, a, b string) (Fault, error) {
	i := slices.Index(fileActions, fold(action))
	if i < 0 {
		return Fault{}, fmt.Errorf("the action %.40q is not one of %s", action, strings.Join(fileActions, ", "))
	}
	f := Fault{Action: Action(i)}
	takesTwo := f.Action.OnLink() || f.Action == GiveUp
	if takesTwo != filled(b) {
		return f, errors.New("cut, restore and give-up take two names, and the other actions take one")
	}
	var err error
	if f.Target, err = l.node(a); err != nil || !takesTwo {
		return f, err
	}
	other, err := l.node(b)
	if err != nil {
		return f, err
	}
	link, ok := l.linkOf[pair(f.Target, other)]
	if !ok {
		return f, fmt.Errorf("there is no link between %s and %s", fold(a), fold(b))
	}
	if f.Action == GiveUp {
		f.Link = link
	} else {
		f.Target = link
	}
	return f, nil
}

func (l *loader) faults(t *table) {
	type numbered struct {
		Fault
		line int
	}
	var all []numbered
	for t.next() {
		f, err := l.fault(t.word(1), t.word(2), t.text(3))
		if err != nil {
			t.fail("%w", err)
		}
		f.At = t.duration(0, time.Millisecond, 0, MaxTime)
		all = append(all, numbered{f, t.line})
	}
	slices.SortStableFunc(all, func(a, b numbered) int { return cmp.Compare(a.At, b.At) })
	state := l.NewState()
	for i := 0; i < len(all) && t.err == nil; i++ {
		t.line = all[i].line
		if changed, err := state.Apply(all[i].Fault); err != nil {
			t.fail("%w", err)
		} else if changed {
			l.Faults = append(l.Faults, all[i].Fault)
		}
	}
}
