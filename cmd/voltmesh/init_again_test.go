package main

import (
	"strings"
	"testing"
)

func TestInitSendsOnlyANewNodeToTheAuthority(t *testing.T) {
	t.Parallel()
	home := place{t, t.TempDir()}
	request := home.do("init", "home")
	again := func(want, unwanted string, flags ...string) {
		t.Helper()
		printed, said, err := home.try("", append([]string{"init", "home"}, flags...)...)
		if err != nil || printed != request || !strings.Contains(said, want) || strings.Contains(said, unwanted) {
			t.Errorf("init %v printed %q and said %q, %v; want the same request, and %q without %q", flags, printed, said, err, want, unwanted)
		}
	}
	again("network enroll", "already joined")
	home.do("join", newAuthority(t).do("network", "enroll", request))
	again("already joined", "network enroll")
	again("from its next start", "network enroll", "--listen-ws", freeAddress())
}
