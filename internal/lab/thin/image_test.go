package thin

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func TestFriendsOnASharedChannelExposeAnImageOfThreeMinutesAgo(t *testing.T) {
	expectNoRepeatAfterAnImage(t, 0)
}

func TestOneFriendOnASharedChannelExposesAnImage(t *testing.T) {
	knownissue.Expect(t, "An old image is noticed late on a shared radio channel")
	expectNoRepeatAfterAnImage(t, 4)
}

// expectNoRepeatAfterAnImage has one of six friends read a letter, and puts it back to before that. So many others are then off.
func expectNoRepeatAfterAnImage(t *testing.T, off int) {
	const nodes = 6
	medium := scenario.NewMedium("air", scenario.KISS, 9.6)
	medium.Airtime, medium.KeyUp, medium.Slot = 100, 0, 0
	for seed := range 8 {
		net, err := sim.FromScenario(Channel(medium, nodes, false, 0).Scenario, sim.Options{Seed: uint64(seed), Workers: 1})
		if err != nil {
			t.Fatal(err)
		}
		names := net.Names()
		home := names[seed%nodes]
		net.Run(15 * time.Minute)
		net.IgnoreInbox(home, true)
		net.Send(names[(seed+1)%nodes], mail.Offer{To: home, Body: []byte("hi"), Deadline: 24 * time.Hour})
		net.Run(20 * time.Minute)
		net.Snapshot(home)
		net.IgnoreInbox(home, false)
		if net.Run(3 * time.Minute); len(net.Inbox(home)) != 1 {
			t.Fatalf("seed %d: the letter has not been read", seed)
		}
		net.IgnoreInbox(home, true) // its cursors would expose the image
		net.IgnoreOutcomes(home)
		net.Kill(home)
		net.RollbackImage(home)
		for i := range off {
			net.Kill(names[(seed+1+i)%nodes])
		}
		net.Run(time.Minute)
		net.Start(home)
		repeated, exposed := false, false
		for end := net.Now() + 5*time.Minute; net.Now() < end && !repeated && !exposed; net.Run(250 * time.Millisecond) {
			net.Do(home, func(n *node.Node, now time.Duration) {
				letters, _, err := n.Inbox(now, "", 1)
				closed, is := errors.AsType[*mail.Closed](err)
				repeated, exposed = len(letters) > 0, is && closed.Behind
			})
		}
		if repeated {
			t.Errorf("seed %d: it shows the letter again", seed)
		}
	}
}
