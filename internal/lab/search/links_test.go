package search

import (
	"runtime"
	"testing"

	"harborline.example/voltmesh/internal/knownissue"
)

func TestNoMailIsStuckBehindUnevenOrSlowedLinks(t *testing.T) {
	Seeds(1, 60, AtLinks, runtime.GOMAXPROCS(0), func(r Result) {
		if len(r.Problems) > 0 && !r.Problems[0].Harm.OnlyLate() {
			t.Error(r)
		}
	})
}

// A link of 16 kbit/s falls to 2.4 for good, under 84 letters and their copies.
func TestMailIsOnTimeAfterABusyLinkSlows(t *testing.T) {
	knownissue.Expect(t, "Mail can be late or refused when a busy link suddenly slows")
	if r := NewTrial(760000022, AtLinks).Run(); fails(r) {
		t.Error(r)
	}
}
