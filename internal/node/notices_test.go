package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
)

// behindOnNotices has just started "home", which lacks that many.
func behindOnNotices(t *testing.T, many int, uplink sim.Link) *sim.Network {
	net := settled(t, 1, cable("clinic", "hub", ms, 100_000), uplink)
	net.Kill("home")
	authority := identity.NewKeys(identity.Seed{7: 1})
	for i := range many {
		announce(t, net, "hub", identity.IssueNotice(authority, identity.Name(fmt.Sprint("gone-", i)), 0, identity.PublicKeys{}))
	}
	net.Run(time.Minute)
	net.Start("home")
	return net
}

func TestManyNoticesCrossALongLinkInTime(t *testing.T) {
	const many = 4000
	net := behindOnNotices(t, many, cable("hub", "home", 100*ms, 100_000))
	if !net.RunUntil(20*time.Second, func() bool { return len(net.Notices("home")) == many }) {
		t.Errorf("%d have come", len(net.Notices("home")))
	}
}

func TestANewNoticePassesOldOnesOnAThinLink(t *testing.T) {
	net := behindOnNotices(t, 1000, cable("hub", "home", 10*ms, 16))
	net.Run(5 * time.Second)
	news := identity.IssueNotice(identity.NewKeys(identity.Seed{7: 1}), "stolen", 0, identity.PublicKeys{})
	announce(t, net, "hub", news)
	if !net.RunUntil(5*time.Second, func() bool { return slices.Contains(net.Notices("home"), news) }) {
		t.Errorf("it is not among the %d that have come", len(net.Notices("home")))
	}
	deliver(t, net, "clinic", "home", 10*time.Second)
}

func TestANoticesNewDateCostsNoLetterThatIsArriving(t *testing.T) {
	net := settled(t, 1, cable("clinic", "hub", ms, 100_000), cable("hub", "home", ms, 100), cable("home", "mast", ms, 100_000))
	net.Kill("clinic")
	notice := net.Replace("clinic")
	announce(t, net, "hub", notice)
	net.Start("clinic")
	net.Run(time.Minute)
	deliver(t, net, "clinic", "home", 10*time.Second)
	had := len(net.Inbox("home"))
	net.Send("clinic", mail.Offer{To: "home", Body: make([]byte, 60_000), Deadline: time.Hour})
	for date := range uint64(10) {
		net.Run(2 * time.Second)
		announce(t, net, "home", notice.Dated(identity.NewKeys(identity.Seed{7: 1}), 1+date))
	}
	if len(net.Inbox("home")) == had {
		t.Error("it has not arrived")
	}
}
