package scenario

import (
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

var cleanFiles = map[string]string{
	"nodes.csv":   "name,town,x_km,y_km\nclinic-1,bay,1.5,-2\nhome-1,bay,,\n",
	"links.csv":   "a,b,kind,delay_ms,kbit_s,loss\nclinic-1,home-1,radio,7.5,250,0.02\nhome-2,home-1,fiber,1,20000,0\n",
	"traffic.csv": "at_ms,from,to,bytes,deadline_s\n90,home-1,home-2,0,1\n5,home-2,clinic-1,65536,120\n90,home-1,home-2,1,1\n",
	"faults.csv":  "at_ms,action,a,b\n30,wipe,home-2,\n10,cut,home-1,clinic-1\n15,cut,clinic-1,home-1\n20,kill,home-2,\n",
}

const ms = time.Millisecond

var cleanScenario = &Scenario{
	Nodes: []Node{{Name: "clinic-1", Town: 0, X: 1.5, Y: -2}, {Name: "home-1", Town: 0, X: 0, Y: 0}, {Name: "home-2", Town: 1, X: 0, Y: 0}},
	Towns: []string{"bay", ""},
	Links: []Link{{A: 0, B: 1, Delay: 7500 * time.Microsecond, KbitPerS: 250, Loss: 0.02}, {A: 2, B: 1, Kind: Fiber, Delay: ms, KbitPerS: 20000}},
	Traffic: []Row{
		{At: 5 * ms, From: 2, Bytes: 65536, Deadline: 2 * time.Minute}, {At: 90 * ms, From: 1, To: 2, Deadline: time.Second},
		{At: 90 * ms, From: 1, To: 2, Bytes: 1, Deadline: time.Second},
	},
	Faults: []Fault{{At: 10 * ms, Action: Cut, Target: 0}, {At: 20 * ms, Action: Kill, Target: 2}, {At: 30 * ms, Action: Wipe, Target: 2}},
}

func readFiles(t *testing.T, files map[string]string) (*Scenario, error) {
	t.Helper()
	dir := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return Read(dir)
}

func TestAGiveUpIsWrittenAndReadBackAndLeavesItsLink(t *testing.T) {
	s, dir := *cleanScenario, t.TempDir()
	s.Faults = []Fault{{At: ms, Action: GiveUp, Target: 1, Link: 1}, {At: 2 * ms, Action: Cut, Target: 1}, {At: 3 * ms, Action: Restore, Target: 1}}
	if err := s.Write(dir); err != nil {
		t.Fatal(err)
	}
	got, err := Read(dir)
	if err != nil || !reflect.DeepEqual(got.Faults, s.Faults) || !reflect.DeepEqual(got.Timeline().Links[1], Outages{{2 * ms, 3 * ms}}) {
		t.Fatalf("%v: %+v", err, got)
	}
}

func TestUrgentRowsAreWrittenAndReadBack(t *testing.T) {
	s, dir := *cleanScenario, t.TempDir()
	s.Traffic = []Row{{At: ms, From: 1, To: 2, Bytes: 1, Deadline: time.Second, Urgent: true}, {At: ms, From: 1, To: 2, Bytes: 1, Deadline: time.Second, Urgent: false}}
	if err := s.Write(dir); err != nil {
		t.Fatal(err)
	}
	if got, err := Read(dir); err != nil || !reflect.DeepEqual(got.Traffic, s.Traffic) {
		t.Fatalf("read %+v, %v", got, err)
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	replace := func(pairs ...string) func(string) string { return strings.NewReplacer(pairs...).Replace }
	for name, save := range map[string]func(string) string{
		"clean":           replace(),
		"byte-order mark": func(s string) string { return "\ufeff" + s },
		"UTF-16": func(s string) string {
			s, _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(s)
			return s
		},
		"CRLF":           replace("\n", "\r\n"),
		"CR":             replace("\n", "\r"),
		"semicolons":     replace(",", ";", ".", ","),
		"tabs":           replace(",", "\t"),
		"spaces":         replace(",", " , "),
		"capitals":       strings.ToUpper,
		"empty rows":     replace("\n", "\n\n,,,\n"),
		"title":          func(s string) string { return "The \"coast\", spring\n\n" + s },
		"grouped digits": replace("20000", "20\u00a0000", "65536", "65\u202f536"),
		"percent":        replace("0.02", "2%"),
		"quotes":         func(s string) string { return regexp.MustCompile(`[^,\n]+`).ReplaceAllString(s, `"$0"`) },
		"a first column": func(s string) string { return regexp.MustCompile(`.+`).ReplaceAllString(s, "note,$0") },
	} {
		files := map[string]string{}
		for file, text := range cleanFiles {
			files[strings.ToUpper(file[:1])+file[1:]] = save(text)
		}
		if got, err := readFiles(t, files); !reflect.DeepEqual(got, cleanScenario) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestErrorsNameFileLineAndCause(t *testing.T) {
	for row, want := range map[string]string{
		"Home-1,again,0,0":               "nodes.csv:4: home-1 is listed twice",
		"Total,,1.5,-2":                  "nodes.csv:4: this looks like a row of sums",
		"1,,home-2,1,1":                  `traffic.csv:5: the column "from" is empty`,
		"my home,bay,0,0":                `nodes.csv:4: "my home" is not a name`,
		"home-1,clinic-1,radio,1,1,0":    "links.csv:4: the link between home-1 and clinic-1 is listed twice",
		"x,x,radio,1,1,0":                "links.csv:4: x is linked to itself",
		"x,y,pigeon,1,1,0":               `links.csv:4: kind is "pigeon"`,
		"x,y,radio,NaN,1,0":              `links.csv:4: delay_ms is "NaN"`,
		"x,y,radio,1,0,0":                `links.csv:4: kbit_s is "0"`,
		"x,y,radio,1,2.000,0":            `links.csv:4: kbit_s is "2.000", which is ambiguous`,
		"x,y,radio,1,1,0,5":              "links.csv:4: the row has 7 cells",
		"x,y,radio,1,1":                  `links.csv:4: loss is ""`,
		"x,\"y":                          "links.csv:4: extraneous or missing",
		"1,home-1,nobody,1,1":            `traffic.csv:5: no node is named "nobody"`,
		"1,home-1,home-2,65537,1":        `traffic.csv:5: bytes is "65537"`,
		"1,home-1,home-2,1.5,1":          `traffic.csv:5: bytes is "1.5", which is not a whole number`,
		"\"1,500\",home-1,home-2,1,1":    `traffic.csv:5: at_ms is "1,500", which is ambiguous`,
		"1,home-1,home-2,1,0.5":          `traffic.csv:5: deadline_s is "0.5"`,
		"1,flood,home-1,":                `faults.csv:6: the action "flood"`,
		"1,cut,home-1,":                  "faults.csv:6: cut, restore and give-up take two names",
		"1,give-up,home-1,":              "faults.csv:6: cut, restore and give-up take two names",
		"1,give-up,home-2,clinic-1":      "faults.csv:6: there is no link between home-2 and clinic-1",
		"25,give-up,home-2,home-1":       "faults.csv:6: give-up needs a running node",
		"25,rollback-image,home-2,":      "faults.csv:6: rollback-image needs an earlier snapshot",
		"1,cut,home-2,clinic-1":          "faults.csv:6: there is no link",
		"1,wipe,home-2,":                 "faults.csv:6: wipe needs a killed node",
		"40,rollback,home-2,":            "faults.csv:6: rollback needs an earlier snapshot",
		"40,snapshot,home-2,":            "faults.csv:6: snapshot needs a running node",
		"-1,restore,home-1,clinic-1,,,,": `faults.csv:6: at_ms is "-1"`,
	} {
		files := maps.Clone(cleanFiles)
		file, _, _ := strings.Cut(want, ":")
		files[file] += row + "\n"
		if _, err := readFiles(t, files); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %s, got %v", want, err)
		}
	}
	for want, files := range map[string]map[string]string{
		"has no links.csv":                     {},
		"links.csv:2: the header lacks kbit_s": {"links.csv": "title\r\na,b,kind,delay_ms,kbits,loss\r\n"},
		"links.csv:1: there are no links":      {"links.csv": "a,b,kind,delay_ms,kbit_s,loss"},
		"links.csv:1: the header names a":      {"links.csv": "a,b,kind,delay_ms,kbit_s,loss,A"},
	} {
		if _, err := readFiles(t, files); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %s, got %v", want, err)
		}
	}
}

func TestWriteThenRead(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	if err := cleanScenario.Write(dir); err != nil {
		t.Fatal(err)
	}
	if got, err := Read(dir); !reflect.DeepEqual(got, cleanScenario) {
		t.Errorf("got %+v, %v", got, err)
	}
	if got, err := ReadLinks(filepath.Join(dir, "links.csv")); err != nil || !reflect.DeepEqual(got.Links, cleanScenario.Links) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestParseFault(t *testing.T) {
	if got, err := cleanScenario.ParseFault("Restore", " HOME-1", "home-2"); got != (Fault{At: 0, Action: Restore, Target: 1}) {
		t.Error(got, err)
	}
}

// FuzzRead wants whatever the reader accepts to be safe to use.
func FuzzRead(f *testing.F) {
	f.Add(cleanFiles["nodes.csv"], cleanFiles["links.csv"], cleanFiles["traffic.csv"], cleanFiles["faults.csv"])
	f.Fuzz(func(t *testing.T, nodes, links, traffic, faults string) {
		l, texts := newLoader(&Scenario{}), []string{nodes, links, traffic, faults}
		for i, f := range []file{nodesFile, linksFile, trafficFile, faultsFile} {
			table := newTable(f.name, strings.NewReader(texts[i]), f.columns, f.required, f.limit)
			if f.read(l, table); table.err != nil {
				return
			}
		}
		paths := l.Paths()
		for row, r := range l.Traffic {
			if delay, _ := paths.LeastDelay(r.From, r.To, r.At); delay < 0 || len(l.Body(row)) != r.Bytes {
				t.Fatalf("row %d: %+v", row, r)
			}
		}
	})
}
