package thin

import (
	"errors"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func TestFriendsOnASharedChannelExposeAnImageOfThreeMinutesAgo(t *testing.T) {
	expectNoRepeatAfterAnImage(t, 3*time.Minute, 0, 0, nil)
}

func TestOneFriendOnASharedChannelExposesAnImage(t *testing.T) {
	expectNoRepeatAfterAnImage(t, 3*time.Minute, 4, 0, nil)
}

func TestOneFriendOnASharedChannelExposesTheImageOfABusyNode(t *testing.T) {
	expectNoRepeatAfterAnImage(t, 3*time.Minute, 4, 0, (*village).chat)
}

func TestFriendsOnACrowdedChannelExposeTheImageOfABusyNode(t *testing.T) {
	expectNoRepeatAfterAnImage(t, 90*time.Second, 0, 0, (*village).crowd)
}

func TestAFriendThatHasJustRestartedDoesNotHideAnImageOnACrowdedChannel(t *testing.T) {
	expectNoRepeatAfterAnImage(t, 90*time.Second, 0, 1, (*village).crowd)
}

// A village is six friends on one channel.
type village struct {
	*sim.Network
	home identity.Name
	seed int
}

const villagers = 6

func newVillage(t *testing.T, seed int) *village {
	medium := scenario.NewMedium("air", scenario.KISS, 9.6)
	medium.Airtime, medium.KeyUp, medium.Slot = 100, 0, 0
	net, err := sim.FromScenario(Channel(medium, villagers, false, 0).Scenario, sim.Options{Seed: uint64(seed), Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	net.Run(15 * time.Minute)
	return &village{net, net.Names()[seed%villagers], seed}
}

func (v *village) friend(i int) identity.Name { return v.Names()[(v.seed+1+i)%villagers] }

func (v *village) write(from, to identity.Name, bytes int) {
	if v.Node(from) != nil {
		v.Send(from, mail.Offer{To: to, Body: make([]byte, bytes), Deadline: 24 * time.Hour})
	}
}

// chat has the home write to one friend.
func (v *village) chat() { v.write(v.home, v.friend(0), 2) }

// crowd offers more than the channel carries in 15 s. None of it is for the home.
func (v *village) crowd() {
	v.chat()
	for i := range villagers - 1 {
		v.write(v.friend(i), v.friend((i+1)%(villagers-1)), 1500)
	}
}

// runBusy calls work every 15 s, unless it is nil.
func (v *village) runBusy(d time.Duration, work func(*village)) {
	for end := v.Now() + d; v.Now() < end; v.Run(15 * time.Second) {
		if work != nil {
			work(v)
		}
	}
}

// expectNoRepeatAfterAnImage has one of six friends read a letter, and puts it back to an image of that age, from before it read.
// So many others are then off. The work goes on from before the image until the node is off.
// Those that are returning went off before the image, and start with the node, with mail for it.
func expectNoRepeatAfterAnImage(t *testing.T, age time.Duration, off, returning int, work func(*village)) {
	t.Parallel()
	for seed := range 8 {
		v := newVillage(t, seed)
		v.IgnoreInbox(v.home, true)
		v.write(v.friend(0), v.home, 2)
		v.Run(18 * time.Minute)
		for i := range returning {
			v.Kill(v.friend(villagers - 2 - i))
		}
		v.runBusy(2*time.Minute, work)
		v.Snapshot(v.home)
		v.IgnoreInbox(v.home, false)
		if v.runBusy(age, work); len(v.Inbox(v.home)) != 1 {
			t.Fatalf("seed %d: the letter has not been read", seed)
		}
		v.IgnoreInbox(v.home, true) // its cursors would expose the image
		v.IgnoreOutcomes(v.home)
		v.Kill(v.home)
		v.RollbackImage(v.home)
		for i := range off {
			v.Kill(v.friend(i))
		}
		v.Run(time.Minute)
		v.Start(v.home)
		for i := range returning {
			v.Start(v.friend(villagers - 2 - i))
			v.write(v.friend(villagers-2-i), v.home, 2)
		}
		repeated, exposed := false, false
		for end := v.Now() + 5*time.Minute; v.Now() < end && !repeated && !exposed; v.Run(250 * time.Millisecond) {
			v.Do(v.home, func(n *node.Node, now time.Duration) {
				letters, _, err := n.Inbox(now, "", 1)
				closed, is := errors.AsType[*mail.Closed](err)
				repeated, exposed = len(letters) > 0, is && closed.Behind
			})
		}
		if !exposed {
			t.Errorf("seed %d: it has not noticed; it shows the letter again: %v", seed, repeated)
		}
	}
}

// timeStart starts the home, and returns when its inbox answers.
func (v *village) timeStart() time.Duration {
	began := v.Now()
	for v.Start(v.home); v.closed() != nil && v.Now() < began+time.Hour; {
		v.Run(250 * time.Millisecond)
	}
	return v.Now() - began
}

// closed is why the home's inbox gives no answer, or nil.
func (v *village) closed() (err error) {
	v.Do(v.home, func(n *node.Node, now time.Duration) { _, _, err = n.Inbox(now, "", 1) })
	return err
}

func TestAStartThatWaitsOnAChannelInUseSaysSo(t *testing.T) {
	v := newVillage(t, 0)
	v.runBusy(time.Minute, (*village).crowd)
	v.Kill(v.home)
	v.Start(v.home)
	if v.RunUntil(30*time.Second, func() bool { return v.closed() == nil || strings.Contains(v.closed().Error(), "radio channel") }); !mail.Starting(v.closed()) {
		t.Errorf("the inbox says %v", v.closed())
	}
}

func TestAStartOnASharedChannelEndsSoon(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		off, back bool // all friends
		within    time.Duration
	}{
		"among friends that stayed on": {false, false, 40 * time.Second},
		"after a blackout":             {true, true, 30 * time.Second},
		"with every friend off":        {true, false, 30 * time.Second},
	} {
		for seed := range 4 {
			v := newVillage(t, seed)
			v.runBusy(2*time.Minute, (*village).chat)
			v.Kill(v.home)
			for i := 0; c.off && i < villagers-1; i++ {
				v.Kill(v.friend(i))
			}
			v.Run(time.Minute)
			for i := 0; c.back && i < villagers-1; i++ {
				v.Start(v.friend(i))
			}
			if took := v.timeStart(); took > c.within {
				t.Errorf("%s, seed %d: it took %s", name, seed, took)
			}
		}
	}
}
