package keeper

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	disk "harborline.example/voltmesh/internal/olddisk"
	"harborline.example/voltmesh/internal/post"
	"harborline.example/voltmesh/internal/wire"
)

const tick = 5 * time.Millisecond

// A star is an owner and some friends, each of which may have a slow disk or be paused. Datagrams take one tick.
type star struct {
	now     time.Duration
	owner   *point
	friends []*point
	points  map[identity.Name]*point
}

type point struct {
	post.Office
	*Store
	star   *star
	name   identity.Name
	disk   disk.Memory
	sync   time.Duration
	paused bool
	inbox  []post.Datagram
}

func (p *point) Send(_ time.Duration, to identity.Name, class post.Class, payload []byte) {
	other := p.star.points[to]
	other.inbox = append(other.inbox, post.Datagram{From: p.name, Class: class, Payload: slices.Clone(payload)})
}

func (p *point) Carried(identity.Name) (given, gone uint64) { return 0, 0 }
func (p *point) Beside(identity.Name) bool                  { return false }

func newStar(t *testing.T, friends int) *star {
	s := &star{points: map[identity.Name]*point{}}
	boot := func(name identity.Name, friends ...identity.Name) *point {
		p := &point{star: s, name: name}
		var err error
		if p.Store, err = New(0, Config{Random: identity.Seed{byte(len(s.points))}, Friends: friends}, &p.disk, p); err != nil {
			t.Fatal(err)
		}
		for _, f := range friends {
			p.LinkChanged(0, f, true, 2*tick)
		}
		s.points[name] = p
		return p
	}
	var names []identity.Name
	for i := range friends {
		names = append(names, identity.Name(fmt.Sprint("f", i)))
		s.friends = append(s.friends, boot(names[i], "owner"))
	}
	s.owner = boot("owner", names...)
	s.run(time.Second)
	return s
}

func (s *star) run(d time.Duration) {
	for end := s.now + d; s.now < end; {
		s.now += tick
		for _, p := range append(s.friends, s.owner) {
			if !p.paused {
				p.step(s.now)
			}
		}
	}
}

func (p *point) step(now time.Duration) {
	if p.disk.InFlight() && now-p.committedAt >= p.sync {
		p.disk.Complete()
		p.Synced(now, nil)
	}
	for ; len(p.inbox) > 0; p.inbox = p.inbox[1:] {
		p.Receive(now, p.inbox[0])
	}
	if p.Advance(now); p.History().Final && p.started == 0 {
		p.Start()
	}
	p.Flush(now)
}

// write changes a fact, and returns how long that took to be safe and how many friends' disks had it then.
func (s *star) write(t *testing.T) (took time.Duration, held int) {
	t.Helper()
	key, begun := fmt.Sprint(Facts, s.now), s.now
	s.owner.Put(key, []byte("value"))
	for ticket := s.owner.Ticket(); s.owner.Safe() < ticket; s.run(tick) {
		if s.now-begun > time.Minute {
			t.Fatal("a change is not safe after a minute")
		}
	}
	slot := s.owner.sealer.slot(key)
	for _, f := range s.friends {
		if f.disk.Get(copyPrefix("owner")+string(slot[:])) != nil {
			held++
		}
	}
	if held+1 < s.owner.Copies() {
		t.Errorf("%d friends have a change that counts as %d copies", held, s.owner.Copies())
	}
	return s.now - begun, held
}

func TestSlowFriendsAreWaitedForAndNotReplacedForEver(t *testing.T) {
	for _, friends := range []int{1, 2, 3, 12} {
		for _, sync := range []time.Duration{time.Second, 3 * time.Second, 5 * time.Second, 8 * time.Second} {
			t.Run(fmt.Sprint(friends, " friends, ", sync), func(t *testing.T) {
				s := newStar(t, friends)
				for _, f := range s.friends {
					f.sync = sync
				}
				var roster uint64
				for i := range 10 {
					if took, held := s.write(t); held == 0 || took > 5*sync {
						t.Fatalf("change %d was safe after %v, at %d friends", i, took, held)
					}
					if i == 5 {
						roster = s.owner.Trace().Roster
					}
				}
				if more := s.owner.Trace().Roster - roster; more > 1 {
					t.Errorf("the last four changes took %d new rosters", more)
				}
			})
		}
	}
}

func TestAFriendThatNeverAnswersIsWaitedForOnce(t *testing.T) {
	s := newStar(t, 1)
	s.friends[0].sync = wire.Never
	if took, _ := s.write(t); took < longestSilence || took > longestSilence+time.Second || s.owner.Kept() != s.owner.Safe() {
		t.Errorf("the first change took %v, and is kept to %d of %d", took, s.owner.Kept(), s.owner.Safe())
	}
	if took, _ := s.write(t); took > 4*tick {
		t.Errorf("the second change took %v", took)
	}
}

func TestALinkThatFailsAmongSlowAnswersIsGivenTimeToComeBack(t *testing.T) {
	s := newStar(t, 1)
	s.friends[0].sync = 2 * time.Second
	s.write(t)
	s.owner.LinkChanged(s.now, "f0", false, 2*tick)
	s.owner.Put(Facts, []byte("value"))
	ticket := s.owner.Ticket()
	if s.run(2 * time.Second); s.owner.Safe() >= ticket {
		t.Error("the node settled for its own disk at once")
	}
	if s.run(3 * time.Second); s.owner.Safe() < ticket {
		t.Error("the node still waits for a friend that has gone")
	}
}

func TestAPauseOfTheOwnerIsNoSilenceOfItsFriend(t *testing.T) {
	s := newStar(t, 1)
	f := s.friends[0]
	f.paused = true
	s.owner.Put(Facts, []byte("value"))
	ticket := s.owner.Ticket()
	s.run(longestSilence / 2)
	s.owner.paused = true
	s.run(longestSilence)
	s.owner.paused = false
	if s.run(time.Second); s.owner.Safe() >= ticket {
		t.Error("the node settled for its own disk")
	}
	f.paused = false
	if _, held := s.write(t); held != 1 {
		t.Error("the friend did not become a keeper again")
	}
}

func TestASlowKeeperTakesManyParcelsInOneSync(t *testing.T) {
	s := newStar(t, 1)
	const sync = 400 * time.Millisecond
	s.friends[0].sync = sync
	s.write(t)
	begun := s.now
	for i := range 2 * mostParcels {
		s.owner.Put(fmt.Sprint(Facts, "large", i), make([]byte, fullParcel))
		s.run(2 * tick)
	}
	if s.write(t); s.now-begun > mostParcels*sync { // half of what one parcel a sync would take
		t.Errorf("%d parcels took %v", 2*mostParcels, s.now-begun)
	}
}
