package bulletin

import "testing"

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
