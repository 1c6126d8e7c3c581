package bulletin

import (
	"testing"
	"time"
)

func TestABoardThatKeptItsBulletinsIsInNoDoubtAsMoreArrive(t *testing.T) {
	sender, home := office(t, "office"), board("home")
	send(t, sender, 0, hour("one"))
	meet(t, 0, sender, home)
	send(t, sender, 0, hour("two"))
	friend, restarted := board("friend"), board("home")
	meet(t, 0, sender, friend)
	restarted.Load(0, noon, home.Save(0, noon))
	for range 20 {
		pass(t, 0, friend, 0, restarted, 0)
		if restarted.Arriving(0) {
			t.Fatal("it is in doubt")
		}
		pass(t, 0, restarted, 0, friend, 0)
	}
	expect(t, restarted, 0, "one", "two")
}

func TestABulletinThatIsReplacedOnItsWayIsNotWaitedFor(t *testing.T) {
	for step := range 6 {
		sender, home := office(t, "office"), board("home")
		first := send(t, sender, 0, hour("stay"))
		for range step {
			pass(t, 0, sender, 0, home, 0)
			pass(t, 0, home, 0, sender, 0)
		}
		send(t, sender, 0, Offer{Body: []byte("leave"), Lifetime: time.Hour, Replaces: first})
		for range 20 {
			pass(t, 0, sender, 0, home, 0)
			pass(t, 0, home, 0, sender, 0)
		}
		if expect(t, home, 0, "leave"); home.Arriving(0) {
			t.Errorf("after a replacement at step %d, it is still in doubt", step)
		}
	}
}
