package daemon

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/host/udp"
)

func TestResolve(t *testing.T) {
	s, err := udp.Listen(t.Context(), net.ListenConfig{}, "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	got, err := question{address: "localhost:7117"}.resolve(t.Context(), s.Reaches)
	if !slices.Contains(got, netip.MustParseAddrPort("127.0.0.1:7117")) || err != nil {
		t.Errorf("got %v, %v", got, err)
	}
	if got, err := (question{address: "[::1]:7117"}).resolve(t.Context(), s.Reaches); err == nil {
		t.Errorf("an IPv4 socket was given %v", got)
	}
}

func TestLogIsBoundedAndNeverBlocks(t *testing.T) {
	var out bytes.Buffer
	unread, stuck := io.Pipe()
	defer unread.Close()
	kept, blocked := newLogWriter(&out), newLogWriter(stuck)
	for range 10 * logBurst {
		fmt.Fprintln(kept, "the link flapped")
		fmt.Fprintln(blocked, "the link flapped")
	}
	kept.Close()
	blocked.Close()
	<-kept.drained
	if n := strings.Count(out.String(), "flapped"); n < logBurst-1 || n > logBurst+1 {
		t.Errorf("%d lines", n)
	}
}
