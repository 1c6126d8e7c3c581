package post

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/directory"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
)

type waiter struct {
	user
	told []identity.Name
}

func (w *waiter) Reachable(_ time.Duration, name identity.Name) { w.told = append(w.told, name) }

func TestFreshMailGoesFirstWhenARouteReturns(t *testing.T) {
	const anchor, healAt = 7, 10 * time.Second
	home := newDesk(1, "home")
	w := &waiter{user: user{home}}
	home.User = w
	for name, at := range map[identity.Name]time.Duration{"old": 0, "renewed": 0, "fresh": healAt - time.Second} {
		home.Found(0, directory.Finding{
			Address: relay.Address{ID: name.ID(), Anchors: relay.Anchors{anchor}}, Record: directory.Record{Certificate: newDesk(1, name).self.Certificate},
		})
		home.Locate(at, name)
	}
	expect := func(now time.Duration, want ...identity.Name) {
		t.Helper()
		if home.Due() <= now {
			home.Advance(now)
		}
		if !slices.Equal(w.told, want) {
			t.Fatalf("at %v the user has heard of %v, want %v", now, w.told, want)
		}
	}
	home.relay.Fields.Hold(healAt, anchor, field.Top)
	expect(healAt, "fresh")
	home.Hurry(healAt+watchGap, "renewed")
	expect(healAt+watchGap, "fresh", "renewed")
	expect(healAt+2*time.Second+watchGap, "fresh", "renewed", "old")
}
