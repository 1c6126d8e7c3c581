package daemon

import (
	"log"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
)

func TestAWarningIsLoggedEverMoreRarely(t *testing.T) {
	var out strings.Builder
	w := warningLog{log: log.New(&out, "", 0)}
	for now := time.Duration(0); now < 10*time.Minute; now += warningPoll {
		w.update(now, []client.Warning{{Code: "catching_up", Text: now.String()}})
	}
	w.update(time.Hour, []client.Warning{{Code: "disk_full", Text: "full"}})
	want := "warning: 0s\nwarning: 1m0s\nwarning: 2m0s\nwarning: 4m0s\nwarning: 8m0s\nwarning: full\nthe warning \"catching up\" is over\n"
	if out.String() != want {
		t.Errorf("got:\n%s", &out)
	}
}
