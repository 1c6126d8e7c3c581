package node_test

import (
	"testing"
	"time"
)

func TestNewKeysHaveMailBehindAFriendThatCannotEraseTheOldCopies(t *testing.T) {
	net := settled(t, 1, cable("home", "hub", 5*ms, 1000), cable("hub", "far", 5*ms, 1000), cable("far", "other", 5*ms, 1000))
	deliver(t, net, "home", "far", 25*time.Second)
	net.Kill("home")
	net.SetDiskFailing("hub", true)
	net.Replace("home")
	net.Start("home")
	net.Run(15 * time.Second)
	deliver(t, net, "home", "far", 25*time.Second)
	deliver(t, net, "far", "home", 25*time.Second)
}
