package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/wire"
)

// fillTrays gives each of so many people so many letters, and returns the first one's status.
func (s *script) fillTrays(people, letters, size int) mail.TrayStatus {
	for n := range people * letters {
		s.in.TrayOf = func(time.Duration, mail.Fields, time.Duration, letter.Postmark) (mail.Tray, bool) {
			return mail.MaxTray - mail.Tray(n%people), true
		}
		s.in.TakeOwn(s.Now, 0, wire.Exact, nth(uint64(n+1)), letter.Tag{}, &mail.Offer{Body: make([]byte, size), Fields: mail.Fields{Person: "ana"}})
		s.Wait(time.Millisecond)
	}
	return s.in.DescribeTray(mail.MaxTray)
}

func TestATrayLooksFullerWhenTheNodeIsShortOfRoom(t *testing.T) {
	for name, c := range map[string]struct {
		memory, disk int64
		short        bool
	}{"nothing": {0, 1 << 30, false}, "memory": {150 * verdictMemory, 1 << 30, true}, "disk": {0, disk.FullReserve/4 + 2<<20, true}} {
		s := newScript(t)
		s.in.Memory = c.memory
		s.Own.SetFree(c.disk)
		if used := s.fillTrays(10, 10, 10_000).InboxUsed; used > 0.5 != c.short || used >= 1 {
			t.Errorf("short of %s, a tray's use is %.2f", name, used)
		}
	}
}

func TestShortTextsFillNoTray(t *testing.T) {
	if used := newScript(t).fillTrays(200, 170, 20).InboxUsed; used > 0.5 {
		t.Errorf("0.7 MB in all trays make one %.2f full", used)
	}
}

func TestOverdrawnTraysLeaveRoomForTheOwner(t *testing.T) {
	in := newScript(t).in
	for tray := mail.Tray(7); tray < 27; tray++ {
		for in.takes(tray, true) {
			in.countEntry(&verdict{from: in.source("far"), tray: tray, size: mail.MaxBody}, 1)
		}
	}
	if in.bytes > maxBytes*3/4 {
		t.Errorf("they take %d MiB", in.bytes>>20)
	}
}
