package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

// startWithout starts the node on an empty disk, and gives up those friends. If that is all, the log's clock starts again.
func (s *script) startWithout(friends string) {
	s.Helper()
	s.dark(friends)
	s.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is empty"})
	for _, friend := range friends {
		if err := s.Log.Guard.GiveUp(s.Now, identity.Name(friend)); err != nil {
			s.Fatal(err)
		}
	}
	s.Wait(time.Minute)
}

func (s *script) takesFrom(sender identity.Name, n uint64) (at time.Duration) {
	at = s.Now
	s.in.Receive(at, &post.Datagram{From: sender}, &letter.Request{Era: s.Log.Era(), Rated: true, Items: []letter.Item{take(n, 0)}})
	s.Wait(time.Minute)
	return at
}

func TestAgesAreRightWhenMailOfTwoClocksComesTogether(t *testing.T) {
	for name, then := range map[string]func(s *script){
		"the first clock's mail turns up late": func(*script) {},
		"the second clock's mail turns up late": func(s *script) {
			s.Friends[2].Wipe()
			s.dark("ab")
			s.restart()
			s.Wait(time.Minute)
			s.startWithout("c")
			s.takesFrom("other", 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.Wait(time.Hour)
			first := s.takesFrom("far", 1)
			s.startWithout("abc")
			second := s.takesFrom("near", 2)
			then(s)
			s.dark("")
			for range 2 {
				s.Wait(time.Minute)
				list, err := s.in.Read(s.Now, new(feed.Cursor), new(feed.Names), 100)
				if len(list) < 2 {
					t.Fatal(list, err)
				}
				for i, taken := range []time.Duration{first, second} {
					if m, want := list[i], s.Now-taken; (m.Age - want).Abs() > time.Second {
						t.Errorf("letter %s has the age %s, want %s", m.Body, m.Age, want)
					}
				}
				s.restart()
			}
		})
	}
}

// setsClock steps the time of day while the node runs.
func (s *script) setsClock(step time.Duration) {
	s.Own.Ahead += step
	s.Log.KeepTime(s.Now, wire.Never)
	s.Wait(time.Minute)
}

// The moments of lateAge's history.
const (
	beforeTheLetter = "before the letter"
	beforeTheLoss   = "before the loss"
	whileOff        = "while off"
	beforeAnyWrite  = "before the new log's first write"
	afterTheLoss    = "after the loss"
)

// A clock that is set back by decades has no plausible date.
const decades = 40 * 365 * 24 * time.Hour

// steps are those of the time of day, by moment.
type steps map[string]time.Duration

// lateAge has the node take a letter, lose its disk, stay off for a time and give up its friends. They bring the letter
// back later. It returns the age that the letter then shows, which must be right or say otherwise, and the true one.
func lateAge(t *testing.T, set steps, off time.Duration, friendsStayOn bool) (shown, truly time.Duration) {
	t.Helper()
	s := newScript(t)
	s.Wait(5 * time.Hour)
	s.setsClock(set[beforeTheLetter])
	taken := s.takesFrom("far", 1)
	s.setsClock(set[beforeTheLoss])
	s.Now, s.Own.Ahead = s.Now+off, s.Own.Ahead+set[whileOff]
	if !friendsStayOn {
		for _, friend := range s.Friends {
			friend.Restart()
		}
	}
	s.startWithout("abc")
	s.setsClock(set[beforeAnyWrite])
	s.takesFrom("near", 2)
	s.setsClock(set[afterTheLoss])
	s.dark("")
	s.Wait(time.Minute)
	age := func() time.Duration {
		list, err := s.in.Read(s.Now, new(feed.Cursor), new(feed.Names), 100)
		if len(list) != 2 || string(list[0].Body) != "1" {
			t.Fatal(set, list, err)
		}
		over := list[0].Age - (s.Now - taken)
		if accuracy := list[0].AgeIs; over > time.Second && accuracy != wire.Estimated || over < -time.Second && accuracy == wire.Exact {
			t.Errorf("%v: an age that is %s too high is given as %q", set, over, accuracy)
		}
		return list[0].Age
	}
	shown, truly = age(), s.Now-taken
	if s.restart(); (age()-shown-(s.Now-taken-truly)).Abs() > time.Second && wire.Plausible(s.Log.Wall()) {
		t.Errorf("%v: a restart takes the age from %s to %s", set, shown, age())
	}
	return shown, truly
}

func lateAgesAreRight(t *testing.T, friendsStayOn bool, histories ...steps) {
	t.Helper()
	for _, set := range histories {
		if shown, truly := lateAge(t, set, time.Hour, friendsStayOn); (shown - truly).Abs() > time.Second {
			t.Errorf("%v: the age is %s, want %s", set, shown, truly)
		}
	}
}

func TestAClockThatIsSetWhileItsNodeRunsAgesNoLateMail(t *testing.T) {
	for _, step := range []time.Duration{10 * time.Minute, -10 * time.Minute, 3 * time.Hour, -3 * time.Hour} {
		lateAgesAreRight(t, false, steps{beforeTheLetter: step}, steps{beforeTheLoss: step}, steps{afterTheLoss: step},
			steps{beforeTheLoss: step, afterTheLoss: step}, steps{beforeTheLoss: step, afterTheLoss: -step})
	}
}

func TestAClockThatIsPlainlyWrongForATimeAgesNoLateMail(t *testing.T) {
	lateAgesAreRight(t, false,
		steps{whileOff: -3 * time.Hour, afterTheLoss: 3 * time.Hour},
		steps{whileOff: -decades, afterTheLoss: decades},
		steps{beforeTheLetter: -decades, beforeTheLoss: decades},
		steps{beforeTheLoss: -decades, whileOff: decades})
}

// All were off for an hour. Or for less or more, and the node's clock was set by the difference.
func TestLimitUnmeasuredTimeOnlyTheTimeOfDaySpansALostDisk(t *testing.T) {
	_, want := lateAge(t, nil, time.Hour, false)
	for _, step := range []time.Duration{0, 50 * time.Minute, -50 * time.Minute} {
		if shown, _ := lateAge(t, steps{whileOff: step}, time.Hour-step, false); (shown - want).Abs() > time.Second {
			t.Errorf("after a step of %s the age is %s, want %s", step, shown, want)
		}
	}
}

func TestAnAgeOutlastsARestartWithNoDate(t *testing.T) {
	for _, c := range []struct {
		runs       int
		each, lost time.Duration
		orderly    bool
	}{{1, 3*time.Hour + 24*time.Minute, 5 * time.Minute, false}, {1, 3*time.Hour + 34*time.Minute, 5 * time.Minute, false}, {10, 4 * time.Minute, 5 * time.Minute, false}, {3, time.Hour, 5 * time.Second, true}} {
		s := newScript(t)
		s.Own.Ahead = -decades
		s.takesFrom("far", 1)
		ran := time.Minute
		for range c.runs {
			if s.Wait(c.each); c.orderly {
				s.Log.RememberAtOnce(s.Now)
				s.Wait(time.Second)
			}
			ran += c.each
			s.restart()
		}
		if list, err := s.in.Read(s.Now, new(feed.Cursor), new(feed.Names), 1); len(list) != 1 || list[0].Age < ran-c.lost {
			t.Errorf("after %s of running: %+v, %v", ran, list, err)
		}
	}
}

func TestAnAgeThatARestartWithNoDateHasCutSaysSo(t *testing.T) {
	s := newScript(t)
	s.Own.Ahead = -decades
	taken := s.Now
	s.in.Receive(taken, &post.Datagram{From: "far"}, &letter.Request{Era: s.Log.Era(), Rated: true, Items: []letter.Item{take(1, 0)}})
	for _, want := range []wire.Accuracy{wire.Exact, wire.AtLeast, wire.AtLeast} {
		s.Wait(time.Hour)
		list, err := s.in.Read(s.Now, new(feed.Cursor), new(feed.Names), 1)
		if len(list) != 1 || list[0].AgeIs != want || list[0].Age > s.Now-taken {
			t.Fatalf("after %s: %+v, %v", s.Now-taken, list, err)
		}
		s.restart()
	}
}

func TestLateMailWithNoDateHasTheRightAgeOrSaysSo(t *testing.T) {
	lateAge(t, steps{afterTheLoss: -decades}, time.Hour, true)
}
