package maillog

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A friend that cannot write still relays. So mail may flow while only the node's own disk has a record of that, and if
// the disk is lost, no mark shows that anything is missing. But each friend knows whether it has failed or restarted since
// the node last told it that friends had all. If one has, the catch-up is blind.
//
// So mail flows in that way only while the node knows of such a friend. Silence shows nothing: the friend may have heard as little.

// Blind is the latest term whose catch-up was blind or in doubt. Letters from before it may have come or gone with no record.
func (l *Log) Blind() mark.Term { return l.state.term.lastBlind() }

func (t *term) lastBlind() mark.Term { return max(t.era, t.blind) }

// Alone reports whether no friend that is answering can store anything, and a catch-up would hear of that.
func (l *Log) Alone() bool { return l.copier.alone() && l.roster.wouldBeBlind() }

func (r *roster) wouldBeBlind() bool {
	return slices.ContainsFunc(r.friends, func(f *friend) bool { return f.unsteady && !f.dropped })
}

// Linked says whether the program to which a link has come up can be steady. One without its store cannot, nor can 891f273.
func (l *Log) Linked(name identity.Name, canBeSteady bool) {
	if f := l.roster.friend(name); f != nil {
		f.neverSteady, f.unsteady = !canBeSteady, f.unsteady || !canBeSteady
	}
}

// steadyFriends tells those that have failed or restarted that the node owes its friends nothing from that time.
func (l *Log) steadyFriends(now time.Duration) {
	for _, f := range l.roster.friends {
		if f.unsteady && !f.neverSteady && f.up && f.writable() && f.Term == l.head.Term && !l.Uncopied() {
			if !f.owes() {
				f.moved(now)
			}
			f.stream.Write((&keeper.Message{Verb: keeper.Steady}).Encode())
			f.unsteady, f.checking = false, true
		}
	}
}

// closeForDepartures begins a blind catch-up. The disk has lost nothing, so the copies that it holds for friends stay whole.
func (l *Log) closeForDepartures(now time.Duration, f *friend) {
	epoch, tombstones := l.state.epoch, l.state.tombstones
	l.close(now, string(f.name)+" knows of mail that left before the upgrade, while this node's disk took no writes")
	l.state.epoch, l.state.tombstones = epoch, tombstones
}
