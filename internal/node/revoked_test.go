package node_test

import (
	"testing"
	"time"
)

func TestARevokedNameThatIsGivenAgainLinks(t *testing.T) {
	t.Parallel()
	net := settled(t, 1, cable("clinic", "hub", 5*ms, 250), cable("hub", "shelter", 5*ms, 250))
	net.Kill("clinic")
	announce(t, net, "shelter", net.Revoke("clinic"))
	net.Run(5 * time.Second)
	net.Replace("clinic")
	net.Start("clinic")
	deliver(t, net, "clinic", "shelter", 30*time.Second)
}
