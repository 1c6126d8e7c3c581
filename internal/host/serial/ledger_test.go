package serial

import (
	"context"
	"io"
	"runtime"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

type file struct {
	text            []byte
	unread, unsaved error
	born            time.Time
}

func (f *file) Born() time.Time { return f.born }

func (f *file) Read(context.Context) ([]byte, error) { return f.text, f.unread }

func (f *file) Save(_ context.Context, text []byte) error {
	f.text = text
	return f.unsaved
}

func TestRestartsRenewNoAirtime(t *testing.T) {
	a, packet := Address{Device: "/dev/ttyS0", BitPerS: 9600, Airtime: 1}, make([]byte, 100)
	for _, perRun := range []int{1, 7, 1000} {
		disk, sent := new(file), time.Duration(0)
		for range 200 {
			b, r := NewBind(t.Context(), disk, "", nil), new(radio)
			b.radios[a.Device] = r
			b.readAccount(r, a)
			for i := 0; i < perRun && r.airtime.admit(time.Now(), a, packet); i++ {
				b.writeAccount(r, a)
				sent += a.onAir(packet)
			}
		}
		if sent == 0 || sent > 10*time.Second {
			t.Errorf("with %d frames a run, it sent for %v at once, and 9 s are allowed", perRun, sent)
		}
	}
}

func TestALedgerInDoubtLeavesNothingInHand(t *testing.T) {
	for _, disk := range []*file{{unread: io.EOF}, {unsaved: io.EOF}, {text: []byte("{")}, {text: []byte("null")}, {text: []byte(`{"d":"9999-01-01T00:00:00Z"}`)}} {
		if owed := (&ledger{file: disk}).owed(time.Now(), "d"); owed != link.AllowanceSpan {
			t.Errorf("%+v: %v are owed", disk, owed)
		}
	}
}

func TestSettingTheClockBetweenTwoRunsChangesNoAirtime(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells when it began")
	}
	const used = link.AllowanceSpan / 2
	for _, step := range []time.Duration{0, time.Hour, -time.Hour} {
		l, now := &ledger{file: new(file), boot: "b"}, time.Now()
		l.edit(now, "d", func(time.Time) time.Time { return now.Add(used) })
		if owed := l.owed(time.Now().Add(step), "d"); (owed - used - unwritten).Abs() > time.Minute {
			t.Errorf("after a step of %v, %v are owed", step, owed)
		}
	}
}

func TestNeitherARestoreNorAClockThatJumpsAtABootRenewsAirtime(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells when it began")
	}
	now := time.Now()
	if owed := (&ledger{file: &file{text: SpentLedger(now)}, boot: "b"}).owed(now, "d"); owed != link.AllowanceSpan {
		t.Errorf("after a restore, %v are owed", owed)
	}
	defer func(real func() (time.Duration, error)) { uptime = real }(uptime)
	uptime = func() (time.Duration, error) { return time.Minute, nil }
	for used, want := range map[time.Duration]time.Duration{0: 0, 10 * time.Minute: 9 * time.Minute} {
		l := &ledger{file: new(file), boot: "b"}
		l.edit(now, "d", func(time.Time) time.Time { return now.Add(used) })
		if l.boot = "c"; l.owed(now.Add(time.Hour), "d") != want+unwritten {
			t.Errorf("with %v used, the next boot does not owe %v", used, want)
		}
	}
}

func TestAnOldCopyOfTheLedgerRenewsNoAirtime(t *testing.T) {
	if oldLedgerRenews(time.Now().Add(time.Minute)) {
		t.Error("what was used is forgotten")
	}
}

func oldLedgerRenews(born time.Time) bool {
	disk, now := new(file), time.Now()
	l := &ledger{file: disk, boot: "b"}
	l.owed(now, "d")
	image := disk.text
	l.edit(now, "d", func(time.Time) time.Time { return now.Add(link.AllowanceSpan) })
	disk.text, disk.born, l.boot = image, born, "c"
	return l.owed(now, "d") < link.AllowanceSpan/2
}

func FuzzLedger(f *testing.F) {
	now := time.Unix(1e9, 0)
	f.Add(SpentLedger(now))
	f.Add([]byte(`{"boot b":"2001-01-01T00:00:00Z","d":"9999-01-01T00:00:00Z"}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if owed := (&ledger{file: &file{text: text}, boot: "b"}).owed(now, "d"); owed < 0 || owed > link.AllowanceSpan {
			t.Fatal(owed)
		}
	})
}
