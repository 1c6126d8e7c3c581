package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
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
	s.in.Receive(at, &post.Datagram{From: sender}, &letter.Request{Era: s.Log.Era(), Items: []letter.Item{take(n, 0)}})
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
