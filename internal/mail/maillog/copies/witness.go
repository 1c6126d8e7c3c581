package copies

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/maillog/local"
	"harborline.example/voltmesh/internal/wire"
)

// needsAWitness reports whether a first start may be that of an image, and no friend has had its say on that.
// An image with no friend in its settings may be from before they were added.
func (g *Guard) needsAWitness() bool {
	if len(g.roster.friends) == 0 {
		return g.state.Began(local.MayHaveRun) && g.noWitnesses == nil
	}
	return g.state.Began(local.MayHaveRun) && !g.friends.Heard() && g.roster.those(g.mayWitness) != 0
}

func (g *Guard) mayWitness(f *friend) bool { return !slices.Contains(g.noWitnesses, f.name) }

// StallsAt is when a start has become a wait for a friend, which may have no end. It is never for one that ends by itself.
func (g *Guard) StallsAt() time.Duration {
	if !g.needsAWitness() {
		return wire.Never
	}
	if len(g.roster.friends) == 0 {
		return 0
	}
	return g.roster.friends[0].heardAt + openAfterBoot
}

// OpenFriendless takes the owner's word that a node of that name, which has no friend, has never run. It reports whether
// the start was waiting for that.
func (g *Guard) OpenFriendless(now time.Duration, self identity.Name) bool {
	waits := g.phase == starting && len(g.roster.friends) == 0 && g.needsAWitness()
	if waits {
		g.noWitnesses, g.openAt, g.friends.dirty = []identity.Name{self}, now, true
		g.host.Say("the first start waits for no friend")
	}
	return waits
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
