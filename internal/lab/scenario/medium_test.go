package scenario

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

const linksOnMedia = `a,b,kind,delay_ms,kbit_s,loss,medium
a,b,radio,1,5.5,0,Hill
b,c,radio,1,9,0,hill
c,d,radio,1,250,0,wifi
e,d,uplink,1,1000,0,dsl
d,f,uplink,1,1000,0,dsl
f,a,fiber,1,1000,0,
`

func TestMediaAreReadWithTheirDefaultsAndWrittenBack(t *testing.T) {
	s, err := readFiles(t, map[string]string{"links.csv": linksOnMedia, "media.csv": "medium,modem,kbit_s,keyup_ms\nDSL,uplink,8,\nwifi,,,0\n"})
	if err != nil {
		t.Fatal(err)
	}
	want := []Medium{
		{Label: "hill", Modem: KISS, Nodes: []int{0, 1, 2}, KbitPerS: 5.5, Queue: 64, Frame: 500, Airtime: 100, KeyUp: 43636 * time.Microsecond, Burst: 1, Slot: 21818 * time.Microsecond, Persist: 63},
		{Label: "wifi", Modem: Bridge, Nodes: []int{2, 3}, KbitPerS: 250, Queue: 64, Burst: 1, Slot: 480 * time.Microsecond, Persist: 63},
		{Label: "dsl", Modem: Router, Nodes: []int{3}, KbitPerS: 8, Queue: 64, Burst: 1, Persist: 63},
	}
	if !reflect.DeepEqual(s.Media, want) || !reflect.DeepEqual(s.LinksOnMedia(), [][]int{{0, 1}, {2}, {3, 4}}) {
		t.Errorf("got %+v", s.Media)
	}
	if s.MediumOf(&s.Links[3], 3) == nil || s.MediumOf(&s.Links[3], 4) != nil {
		t.Error("an uplink must carry what its home sends, and nothing else")
	}
	dir := t.TempDir()
	for _, written := range []*Scenario{s, cleanScenario} { // the second must not find the first's media.csv
		if err := written.Write(dir); err != nil {
			t.Fatal(err)
		}
		if got, err := Read(dir); err != nil || !reflect.DeepEqual(got, written) {
			t.Errorf("read back %+v, %v", got, err)
		}
	}
}

func TestErrorsInMediaNameTheirCause(t *testing.T) {
	for row, want := range map[string]string{
		"dale,,,,":         `media.csv:2: the medium "dale" is listed twice, or no row`,
		"hill,,,,\nhill":   "media.csv:3: the medium",
		"hill,pigeon,,,":   `modem is "pigeon"`,
		"hill,,0,,":        "kbit_s is",
		"hill,,,256,":      "persist is from 0 to 255",
		"hill,,,,100":      "a frame has from 200",
		"wifi,,,,255":      "only a kiss modem has a frame",
		"wifi,kiss,5000,,": "serial radios at most 3000",
		"far,uplink,,,":    "have no end in common",
	} {
		links := linksOnMedia + "g,h,uplink,1,9,0,far\ni,j,uplink,1,9,0,far\n"
		if _, err := readFiles(t, map[string]string{"links.csv": links, "media.csv": "medium,modem,kbit_s,persist,frame\n" + row}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", row, err, want)
		}
	}
}

func FuzzMedia(f *testing.F) {
	f.Add(linksOnMedia, "medium,modem,kbit_s,slot_ms,burst,queue\ndsl,uplink,8,1,2,3\n")
	f.Fuzz(func(t *testing.T, links, media string) {
		s, err := readFiles(t, map[string]string{"links.csv": links, "media.csv": media})
		if err != nil {
			return
		}
		for _, c := range s.Channels() {
			if m := c.Medium; m != nil && (m.Check() != nil || len(m.Nodes) == 0) {
				t.Errorf("read %+v", *m)
			}
		}
	})
}
