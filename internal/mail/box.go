// Package mail keeps a node's outbox and inbox, and moves messages between them exactly once and in order.
//
// A message that this node has accepted is a letter. The letters of one boot to one destination are a stream,
// numbered from 1. A destination takes mail from one stream of each sender at a time, records what it has taken and
// what it never will, and says so in receipts. Nothing is told to a client or a peer before it is on this node's disk
// and its keepers'. No rule relies on the disk being the newest one, or on the time of day being right.
//
// A Box has no clock, goroutine or I/O of its own. docs/mail.md describes its protocol and its stored formats.
package mail

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	disk "harborline.example/voltmesh/internal/olddisk"
	keeper "harborline.example/voltmesh/internal/oldkeeper"
	"harborline.example/voltmesh/internal/post"
	"harborline.example/voltmesh/internal/wire"
)

// Config is all that a Box starts with, besides its disk.
type Config struct {
	Self    identity.Self
	Friends []identity.Name
	Random  identity.Seed // must be new at every boot
	Damaged bool          // the store lost records since the last boot
}

// A Host is the world around a Box.
type Host interface {
	disk.Disk
	// Wall is the time of day. It may be wrong by any amount, and may step.
	Wall() time.Time
	// InboxGrew and OutcomesGrew say that a reader who is waiting may now find more.
	InboxGrew()
	OutcomesGrew()
}

// A phase is how far a boot has come.
type phase uint8

const (
	catchingUp phase = iota
	opening          // the boot has its id; what it recovered is on its way to the keepers
	open             // clients are served
)

// A Box is one node's mail. After any call that takes the time, its driver calls [Box.Advance].
type Box struct {
	name      identity.Name
	host      Host
	office    post.Office
	store     *keeper.Store
	random    identity.Seed
	cursorKey identity.Seed
	tagKey    identity.Seed
	restarted bool
	status    Status

	phase       phase
	talking     bool // with other nodes; a box that opened with no friend in reach first hears them out
	bootedAt    time.Duration
	advancedAt  time.Duration
	bootWall    time.Time
	firstLinkAt time.Duration
	safeAt      time.Duration // when what the boot opens with became safe
	openBy      time.Duration // even if it has not
	history     keeper.History
	past, self  lineage
	vouched     vouched
	diskDoubt   bool // the disk's last boot was blind, so a boot that it does not know may be an earlier one
	openedAlone bool // no link had come up
	unkept      bool // no keeper has yet confirmed what the boot opened with
	early       []post.Datagram
	word        word
	retold      retold

	requests waiters // clients' offers and acknowledgements, until safe
	safe     waiters
	kept     waiters
	durable  waiters

	fence
	outbox
	inbox
	holdback
	witnesses
	refutation
	tags
	outcomes
}

// New opens the box on the host's disk. It does not call the office.
func New(now time.Duration, config Config, host Host, office post.Office) (*Box, error) {
	b := &Box{
		name: config.Self.Certificate.Name, host: host, office: office, restarted: config.Damaged,
		random: config.Random.Derive("mail"), cursorKey: config.Self.Keys.Secret("voltmesh cursors"),
		tagKey:   config.Self.Keys.Secret("voltmesh tags"),
		bootedAt: now, bootWall: host.Wall().Round(0), firstLinkAt: wire.Never, safeAt: wire.Never, past: lineage{owned: []era{allEras}},
	}
	for range host.Scan("", "") {
		b.restarted = true
		break
	}
	var err error
	b.store, err = keeper.New(now, keeper.Config{
		Secret: config.Self.Keys.Secret("voltmesh keepers"), Random: config.Random.Derive("keepers"),
		Friends: config.Friends, Damaged: config.Damaged, Merge: b.merge, Retract: b.retract,
	}, host, office)
	if err != nil {
		return nil, err
	}
	if past, err := decodeLineage(host.Get(lineageKey)); err == nil {
		b.past, b.diskDoubt = past, past.boot.blind()
	}
	b.closed, _ = decodeClosed(host.Get(closedKey))
	b.clocks.refreshAt = wire.Never
	b.readable = b.store.BootMark()
	b.loadInbox()
	b.loadTags()
	b.loadOutcomes()
	if config.Damaged {
		b.recalled = &recalled{map[position]bool{}, map[position]bool{}, map[bootID][]span{}}
		b.reindex()
		b.doubtSources()
	}
	return b, nil
}

// Advance does all that is due, and returns when it must next be called. It is quick when nothing is due.
func (b *Box) Advance(now time.Duration) (next time.Duration) {
	b.advancedAt = now
	for busy := true; busy; {
		b.store.Advance(now)
		next = min(b.watchRoster(now), b.catchUp(now), b.weighTestimony(now))
		next = min(next, b.takeUp(now))
		busy = b.requests.release(now, b.store.Safe())
		busy = b.safe.release(now, b.store.Safe()) || busy
		busy = b.kept.release(now, b.store.Kept()) || busy
		busy = b.durable.release(now, b.store.Durable()) || busy
		if next = min(next, b.runLobby(now)); b.phase == open {
			b.applyTold(now)
			next = min(next, b.showOutcomes(now), b.runOutbox(now), b.runInbox(now))
			b.pruneOutcomes()
			b.pruneTags()
		}
		busy = b.queueReplies(now) || busy
	}
	return min(next, b.store.Flush(now))
}

// Receive takes a datagram.
func (b *Box) Receive(now time.Duration, d post.Datagram) {
	ok := true
	switch {
	case d.Class == post.Keeping || d.Class == post.Upkeep:
		ok = b.store.Receive(now, d)
	case !b.talksTo(d.From):
		if len(b.early) < maxEarly {
			b.early = append(b.early, d)
		}
	case len(d.Payload) > 0 && d.Payload[0] == kindReceipt:
		c, err := decodeReceipt(d.Payload)
		if ok = err == nil; ok {
			b.onReceipt(now, d.From, &c)
		}
	case len(d.Payload) > 0 && d.Payload[0] == kindLanding:
		g, err := decodeLanding(d.Payload)
		if ok = err == nil; ok {
			b.onLanding(now, d.From, g)
		}
	case len(d.Payload) > 0 && d.Payload[0] == kindCheck:
		c, err := decodeCheck(d.Payload)
		if ok = err == nil; ok {
			b.onCheck(now, d.From, c)
		}
	default:
		q, err := decodeRequest(d.Payload)
		if ok = err == nil; ok && !b.putBy(now, d, q.era) {
			b.onRequest(now, d, &q)
			b.heardFrom(now, d.From, q.senderEra)
		}
	}
	if !ok {
		b.status.BadDatagrams++
	}
}

func (b *Box) talksTo(name identity.Name) bool {
	return b.phase == open && (b.talking || name == b.name)
}

// Reachable says that a datagram for that name can now leave, or would go a new way.
func (b *Box) Reachable(now time.Duration, name identity.Name) {
	b.store.Reachable(name)
	if p := b.peers[name]; p != nil {
		b.wake(now, p)
	}
}

// LookedUp says that a look-up was answered, and whether it met congestion.
func (b *Box) LookedUp(now time.Duration, congested bool) {
	if congested || !b.crowd.pressed { // once it is, most look-ups are for near names
		b.crowd.notePath(now, congested)
	}
}

// Synced reports the result of the batch in flight.
func (b *Box) Synced(now time.Duration, err error) {
	b.store.Synced(now, err)
	if err == nil {
		return
	}
	i := slices.IndexFunc(b.requests, func(w waiter) bool { return w.ticket > b.store.Durable() })
	if i < 0 {
		return
	}
	failed := slices.Clone(b.requests[i:])
	b.requests = slices.Delete(b.requests, i, len(b.requests))
	for _, w := range failed {
		w.run(now, ErrDiskFull)
	}
}

// SetFriends replaces the list of friends.
func (b *Box) SetFriends(now time.Duration, friends []identity.Name) {
	b.store.SetFriends(now, friends)
}

// LinkChanged reports the state of the link to a friend, and its expected round trip. Cheap friends become keepers.
func (b *Box) LinkChanged(now time.Duration, friend identity.Name, up bool, cost time.Duration) {
	if up {
		b.firstLinkAt = min(b.firstLinkAt, now)
	}
	if b.store.LinkChanged(now, friend, up, cost); !up && b.unkept && b.phase == open {
		b.host.InboxGrew()
	}
}

// Era is the value to publish in the node's record, once it is known.
func (b *Box) Era() (era uint64, known bool) { return uint64(b.published), b.published != 0 }

// Restarted reports whether the disk was in use before this boot.
func (b *Box) Restarted() bool { return b.restarted }

// Status describes the box.
func (b *Box) Status() Status {
	s := b.status
	s.CaughtUp = b.phase == open
	s.InboxUsed = min(1, float64(b.inboxBytes)/maxInboxBytes)
	s.Blind = s.CaughtUp && !b.history.Complete
	s.Keepers, s.Covered, s.KeptBytes = b.store.Keepers(), b.store.Covered(), b.store.HeldBytes()
	return s
}

// awaitFor runs something once the changes so far are enough to answer that name. Other nodes are not answered from
// this node's disk alone: they will wait for a friend to come in reach in any case.
func (b *Box) awaitFor(now time.Duration, name identity.Name, run func(now time.Duration, err error)) {
	if name == b.name {
		b.await(now, &b.safe, run)
	} else {
		b.await(now, &b.kept, run)
	}
}
