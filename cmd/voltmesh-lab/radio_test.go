package main

import (
	"strings"
	"testing"
)

func TestTheRadioCommandsPrintTheirFigures(t *testing.T) {
	for line, want := range map[string]string{
		"radio pair --from 7 --seeds 2":                                         "seed 8: 12 bytes take",
		"radio channel --nodes 3 --kbit 50 --udp --plays idle --span 5m":        "udp at 50 kbit/s",
		"radio uplink --kbit 200 --friends 2 --plays start --causes":            "mail: body",
		"radio hamlets --nodes 200 --seconds 30 --load 0 --kbit 50 --texts 100": "Crossing  median",
	} {
		if got, err := lab(strings.Fields(line)...); err != nil || !strings.Contains(got, want) {
			t.Errorf("%s: %v, and %q is not in\n%s", line, err, want, got)
		}
	}
}

func TestTheRadioCommandsRefuseWhatMakesNoSense(t *testing.T) {
	for line, want := range map[string]string{
		"radio channel --kbit 0":                            "at least 0.3 kbit/s",
		"radio channel --nodes 1":                           "--nodes is from 2",
		"radio channel --plays dance":                       "is not one of start",
		"radio uplink --loss 2":                             "--loss is a share",
		"radio pair --bytes 1":                              "--bytes is from 4",
		"radio hamlets --ideal":                             "needs --half-duplex",
		"radio hamlets --kbit 5.5":                          "a whole number",
		"radio hamlets --radios city":                       "is not one of hamlets",
		"gen --half-duplex --out " + t.TempDir():            "go with --radios",
		"sim --stall-share 2 " + t.TempDir():                "--stall-share is a share",
		"gen --radios town --nodes 50 --out " + t.TempDir(): "at least 200 nodes",
	} {
		if _, err := lab(strings.Fields(line)...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
}
