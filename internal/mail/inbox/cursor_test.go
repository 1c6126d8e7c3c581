package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/wire"
)

// No friend has any of the lost branch, so only the cursor shows that there was one.
func TestACursorOfABranchThatIsGoneMissesNothing(t *testing.T) {
	t.Run("of the image's boot", func(t *testing.T) { readAcrossALostBranch(t, false) })
	t.Run("of a later boot", func(t *testing.T) { readAcrossALostBranch(t, true) })
}

func readAcrossALostBranch(t *testing.T, restart bool) {
	s := newScript(t)
	write := func(bodies string) {
		for i := range bodies {
			s.in.TakeOwn(s.Now, 0, wire.Exact, s.Log.Append(s.Now, []byte{0xff}).Mark, letter.Tag{}, &mail.Offer{Body: []byte{bodies[i]}})
		}
		s.Wait(time.Minute)
	}
	write("a")
	image := s.Own.Clone()
	if s.dark("abc"); restart {
		s.restart()
		s.Wait(time.Minute)
	}
	write("bcdefg")
	cursor := s.reads("abcdefg").Format(s.Log, feed.Inbox)
	s.dark("")
	s.Boot(image, disk.Origin{})
	write("xy")
	if _, err := feed.Parse(s.Now, s.Log, feed.Inbox, cursor); err == nil {
		t.Fatal("the cursor is no sign")
	}
	s.Wait(time.Minute)
	s.restart()
	c, _ := feed.Parse(s.Now, s.Log, feed.Inbox, cursor)
	if list, err := s.in.Read(s.Now, &c, new(feed.Names), 10); len(list) != 2 || list[0].Body[0] != 'x' {
		t.Errorf("it reads %v, %v", list, err)
	}
}
