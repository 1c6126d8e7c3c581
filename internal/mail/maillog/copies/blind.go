package copies

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
)

// A friend that cannot write still relays. So mail may flow while only the node's own disk has a record of that, and if
// the disk is lost, no mark shows that anything is missing. But each friend knows whether it has failed or restarted since
// the node last told it that friends had all. If one has, the catch-up is blind.
//
// So mail flows in that way only while the node knows of such a friend. Silence shows nothing: the friend may have heard as little.

// Alone reports whether no friend that is answering can store anything, and a catch-up would hear of that.
func (c *Copier) Alone() bool { return c.alone() && c.roster.wouldBeBlind() }

func (r *roster) wouldBeBlind() bool {
	return slices.ContainsFunc(r.friends, func(f *friend) bool { return f.unsteady && !f.dropped })
}

// Linked says whether the program to which a link has come up can be steady. One without its store cannot, nor can v0.4.
func (fs *Friends) Linked(name identity.Name, canBeSteady bool) {
	if f := fs.roster.friend(name); f != nil {
		f.neverSteady, f.unsteady = !canBeSteady, f.unsteady || !canBeSteady
	}
}

// steadyFriends tells those that have failed or restarted that the node owes its friends nothing from that time.
func (c *Copier) steadyFriends(now time.Duration) {
	for _, f := range c.roster.friends {
		if f.unsteady && !f.neverSteady && f.up && f.writable() && f.Term == c.row.Head.Term && !c.Uncopied() && c.entrusted <= c.row.Places[batch.Safe] {
			if !f.owes() {
				f.moved(now)
			}
			f.stream.Write((&keeper.Message{Verb: keeper.Steady}).Encode())
			f.unsteady, f.checking = false, true
		}
	}
}

// closeForDepartures begins a blind catch-up. The disk has lost nothing, so the copies that it holds for friends stay whole.
func (g *Guard) closeForDepartures(now time.Duration, f *friend) {
	epoch, tombstones := g.state.Epoch, g.state.Tombstones
	g.close(now, string(f.name)+" knows of mail that left before the upgrade, while this node's disk took no writes")
	g.state.Epoch, g.state.Tombstones = epoch, tombstones
}
