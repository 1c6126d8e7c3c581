package maillog_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/logtest"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/wire"
)

type idleUser struct{}

func (idleUser) Replay(maillog.Record)               {}
func (idleUser) Open(time.Duration)                  {}
func (idleUser) Advance(time.Duration) time.Duration { return wire.Never }

func TestAFirstStartThatMayBeAnImagesWaitsForOneFriend(t *testing.T) {
	w := logtest.New(func(*logtest.World) logtest.User { return idleUser{} })
	w.Own.Memory = &disk.Memory{}
	opensAlone := func(origin disk.Origin) bool {
		for _, friend := range w.Friends {
			friend.Dark = true
		}
		config := maillog.Config{Keys: logtest.Self.Keys, Random: identity.Seed{9, byte(w.Now / time.Minute)}, Origin: origin, Friends: w.Log.Friends.Names()}
		w.Log = maillog.New(w.Now, config, w.Own, w.Own)
		w.Wait(time.Minute)
		return w.Log.Open()
	}
	if opensAlone(disk.Origin{New: true, MayHaveRun: true}) || opensAlone(disk.Origin{}) {
		t.Fatal("it opens with no friend, at once or after a restart")
	}
	w.Friends[0].Dark = false
	w.Log.Friends.LinkChanged(w.Now, "a", true, time.Millisecond, 1000, false)
	if w.Wait(5 * time.Second); !w.Log.Open() || !opensAlone(disk.Origin{}) {
		t.Error("one friend's answer does not end the wait for good")
	}
}
