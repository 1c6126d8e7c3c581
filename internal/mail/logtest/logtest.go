// Package logtest gives the tests of a log's users a real log, with three keepers. Disks and frames take no time.
package logtest

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

// Owner is the log's node.
const Owner identity.Name = "own"

// Self is its identity.
var Self = identity.Self{Keys: identity.NewKeys(identity.Seed{1}), Certificate: identity.Certificate{Name: Owner}}

// A User is made anew each time that the log opens.
type User interface {
	Replay(maillog.Record)
	Open(now time.Duration)
	Advance(now time.Duration) (next time.Duration)
}

// A World is the log, its user and its friends.
type World struct {
	Now     time.Duration
	Log     *maillog.Log
	Own     *Node
	Friends [3]*Node

	newUser  func() User
	user     User
	openings int
	boots    byte
	events   []func()
}

// A Node is a disk, and a keeper unless it is the log's own.
type Node struct {
	*disk.Memory
	// Dark makes a friend deaf.
	Dark bool
	// Stalled makes its disk finish no more writes.
	Stalled bool
	// Size, unless it is 0, is what the disk reports as its own.
	Size int64
	// Ahead is how far its time of day is from the true one.
	Ahead time.Duration

	world  *World
	name   identity.Name
	keeper *keeper.Keeper
	boots  byte
	epoch  uint64
}

// Restart starts a friend again on its disk.
func (n *Node) Restart() {
	n.keeper = keeper.New(keeper.Config{Friends: []identity.Name{Owner}, Random: identity.Seed{n.name[0], n.boots}, Limit: keeper.DefaultLimit}, n, n)
	n.keeper.SetEpoch(n.epoch, uint32(n.boots)<<8|uint32(n.name[0]-'a'+1))
	n.boots++
}

// Wipe starts a friend again on an empty disk.
func (n *Node) Wipe() {
	n.Memory, n.epoch = &disk.Memory{}, n.epoch+1
	n.Restart()
}

// New returns a world whose log is open.
func New(newUser func(w *World) User) *World {
	w := &World{Now: time.Second}
	w.Own, w.newUser = &Node{Memory: &disk.Memory{}, world: w, name: Owner}, func() User { return newUser(w) }
	for i, name := range [...]identity.Name{"a", "b", "c"} {
		w.Friends[i] = &Node{Memory: &disk.Memory{}, world: w, name: name}
		w.Friends[i].Restart()
	}
	w.Boot(w.Own.Memory, disk.Origin{New: true})
	return w
}

// Boot starts the log's node on that disk, and runs until the log is open or waits for a friend.
func (w *World) Boot(m *disk.Memory, origin disk.Origin) {
	w.Own.Memory, w.user, w.openings, w.boots = m, nil, 0, w.boots+1
	config := maillog.Config{Keys: Self.Keys, Random: identity.Seed{w.boots}, Origin: origin}
	for _, n := range w.Friends {
		config.Friends = append(config.Friends, n.name)
	}
	w.Log = maillog.New(w.Now, config, w.Own, w.Own)
	for _, n := range w.Friends {
		w.Log.Friends.LinkChanged(w.Now, n.name, true, time.Millisecond, 1_000_000, false)
	}
	for w.Wait(3 * time.Second); w.Log.Guard.Starting(); {
		w.Wait(time.Second)
	}
}

// Blackout loses the writes and frames that are under way, and restarts the friends. Boot must follow.
func (w *World) Blackout() {
	none := func(int) int { return 0 }
	w.events = nil
	w.Own.Crash(none)
	for _, n := range w.Friends {
		n.Crash(none)
		n.Restart()
	}
}

// Wait lets time pass.
func (w *World) Wait(d time.Duration) {
	for end := w.Now + d; ; {
		next := w.advance()
		for ; len(w.events) > 0; next = w.advance() {
			w.events[0]()
			w.events = w.events[1:]
		}
		if next <= w.Now {
			panic("logtest: the driver would spin")
		}
		if w.Now == end {
			return
		}
		w.Now = min(next, end)
	}
}

// Step lets one write end or one frame arrive, in no time. It reports false if none is under way.
func (w *World) Step() bool {
	if w.advance(); len(w.events) == 0 {
		return false
	}
	w.events[0]()
	w.events = w.events[1:]
	return true
}

func (w *World) advance() (next time.Duration) {
	next = wire.Never
	if w.Log.Advance(w.Now); w.Log.Open() {
		if w.openings != w.Log.Guard.Openings() {
			w.openings, w.user = w.Log.Guard.Openings(), w.newUser()
			for record := range w.Log.Replay() {
				w.user.Replay(record)
			}
			w.user.Open(w.Now)
		}
		if u, ok := w.user.(interface{ HearOld(maillog.Record) }); ok {
			for !w.Log.OldStep(u.HearOld) {
			}
		}
		next = w.user.Advance(w.Now)
	}
	for _, n := range w.Friends {
		next = min(next, n.keeper.Advance(w.Now))
	}
	return min(next, w.Log.Flush(w.Now))
}

// Room implements [disk.Disk].
func (n *Node) Room() disk.Room {
	room := n.Memory.Room()
	room.Size = cmp.Or(n.Size, room.Size)
	return room
}

// Commit implements [disk.Disk].
func (n *Node) Commit(log string, write disk.Write) {
	if n.Memory.Commit(log, write); n.Stalled {
		return
	}
	written := n.Memory
	n.world.events = append(n.world.events, func() {
		if n.Memory != written {
			return
		}
		if n.Complete(log); n.keeper != nil {
			n.keeper.Synced(log, nil)
		} else {
			n.world.Log.Synced(n.world.Now, nil)
		}
	})
}

// Send implements [keeper.Office].
func (n *Node) Send(now time.Duration, to identity.Name, class post.Class, payload []byte) {
	w := n.world
	frame, err := keeper.ParseFrame(append([]byte{}, payload...))
	if err != nil {
		panic(err)
	}
	w.events = append(w.events, func() {
		if to == Owner && !n.Dark {
			w.Log.Friends.Receive(now, n.name, &frame)
		}
		for _, friend := range w.Friends {
			if friend.name == to && !friend.Dark {
				friend.keeper.Receive(now, Owner, class, &frame)
			}
		}
	})
}

// Wall implements [maillog.Host].
func (n *Node) Wall() time.Time { return time.Unix(2e9, 0).Add(n.world.Now + n.Ahead) }

// Say implements [maillog.Host].
func (*Node) Say(string) {}

// Unanswered implements [maillog.Office].
func (*Node) Unanswered(time.Duration, identity.Name) {}

// Carried implements [keeper.Office].
func (*Node) Carried(identity.Name) (given, gone uint64) { return 0, 0 }
