package copies

import "testing"

func TestCopiesGoToNearFriendsAmongSlowDisksAndLeaveOneThatStalls(t *testing.T) {
	s := newCopyScript(t)
	a, b := s.befriend("a", ms, 100_000), s.befriend("b", 2*ms, 100_000)
	s.befriend("c", 15*ms, 100_000)
	for _, want := range []string{"a:1 b:1", "a:2 b:2"} {
		s.write(100)
		s.step(ms, want)
		s.now += 40 * ms
		s.syncs(a, b)
	}
	a.learn(s.now, 5*lastRetry)
	s.write(100)
	s.step(ms, "b:3 c:3")
}

func TestSecondCopiesThatAreDueTogetherShareAFriend(t *testing.T) {
	s := newCopyScript(t)
	s.befriend("a", ms, 1000)
	s.befriend("b", 10*ms, 1000)
	s.befriend("c", 10*ms, 1000)
	s.write(100)
	s.write(100)
	s.step(ms, "a:1 a:2 b:1 b:2")
}
