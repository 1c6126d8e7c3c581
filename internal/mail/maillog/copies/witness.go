package copies

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog/local"
	"harborline.example/voltmesh/internal/wire"
)

// needsAWitness reports whether a first start may be that of an image, and no friend has had its say on that.
func (g *Guard) needsAWitness() bool {
	return g.state.Began(local.MayHaveRun) && !g.friends.Heard() && g.roster.those(g.mayWitness) != 0
}

func (g *Guard) mayWitness(f *friend) bool { return !slices.Contains(g.noWitnesses, f.name) }

// StallsAt is when a start has become a wait for a friend, which may have no end. It is never for one that ends by itself.
func (g *Guard) StallsAt() time.Duration {
	if !g.needsAWitness() {
		return wire.Never
	}
	return g.roster.friends[0].heardAt + openAfterBoot
}

// giveUpWitness counts for no catch-up. Once no friend is left, the log opens as after any start alone.
func (g *Guard) giveUpWitness(now time.Duration, f *friend) {
	if g.mayWitness(f) {
		g.noWitnesses = append(g.noWitnesses, f.name)
		g.host.Say(fmt.Sprintf("%s is given up: the first start does not wait for it", f.name))
	}
	if !g.needsAWitness() {
		g.openAt, g.friends.dirty = now, true
	}
}
