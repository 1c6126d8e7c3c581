package main

import (
	"net/http"
	"strings"
	"testing"
)

func TestACancelWaitsForNoNameThatWasNeverFound(t *testing.T) {
	t.Parallel()
	home := line(t, 2)[0]
	watched := home.behind(func(r *http.Request) bool {
		if r.URL.Query().Get("wait") == cancelWait.String() {
			t.Errorf("it waits in %s", r.URL)
		}
		return false
	})
	if answer := watched.do("cancel", home.do("send", "clinc", "typo")); !strings.Contains(answer, "never left") {
		t.Error(answer)
	}
}
