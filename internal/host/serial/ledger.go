package serial

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"strings"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

const (
	// An account may be this far ahead of its entry, so that an idle link causes no writes. A start counts that as used.
	unwritten    = link.AllowanceSpan / 16
	diskPatience = 3 * time.Second
)

// A File outlasts the process. One that is not there reads as empty.
type File interface {
	Read(context.Context) ([]byte, error)
	Save(context.Context, []byte) error
	Born() time.Time // zero if that is not known
}

// A ledger keeps the radios' accounts over a restart, as the time of day at which each will be whole.
type ledger struct {
	mu   sync.Mutex
	file File
	boot string
}

// These stand among the devices.
const anyDevice, writtenAt, bootPrefix = "any", "written", "boot "

// SpentLedger is the file for a node that has lost its own, and may just have used all.
func SpentLedger(now time.Time) []byte {
	text, _ := json.Marshal(map[string]time.Time{anyDevice: now.Add(link.AllowanceSpan), writtenAt: now}) // any clock's year can be
	return text
}

// edit changes a device's entry, which is zero if there is none.
func (l *ledger) edit(now time.Time, device string, change func(wholeAt time.Time) time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), diskPatience)
	defer cancel()
	text, err := l.file.Read(ctx)
	if err != nil {
		return err
	}
	entries := map[string]time.Time{}
	if len(text) > 0 && (json.Unmarshal(text, &entries) != nil || entries == nil) {
		entries = map[string]time.Time{device: now.Add(link.AllowanceSpan)}
	}
	if written, known := entries[writtenAt]; known && l.file.Born().After(written.Add(time.Second)) { // it is a copy
		entries = map[string]time.Time{anyDevice: now.Add(link.AllowanceSpan)}
	}
	l.followClock(now, entries)
	entries[device] = change(cmp.Or(entries[device], entries[anyDevice]))
	if text, err = json.Marshal(entries); err != nil {
		return err
	}
	return l.file.Save(ctx, text)
}

var uptime = func() (time.Duration, error) {
	text, _ := os.ReadFile("/proc/uptime")
	seconds, _, _ := strings.Cut(string(text), " ")
	return time.ParseDuration(seconds + "s")
}

// followClock moves the entries by as much as the clock was set since they were written. That shows in a further one, for
// when the system began. After another boot, a clock that was set cannot be told from time that has passed, so only
// as much counts as this boot has lasted.
func (l *ledger) followClock(now time.Time, entries map[string]time.Time) {
	up, err := uptime()
	if err != nil || l.boot == "" {
		return
	}
	began := now.Round(0).Add(-up)
	var step time.Duration
	if before, sameBoot := entries[bootPrefix+l.boot]; sameBoot {
		step = began.Sub(before)
	} else if written, known := entries[writtenAt]; known {
		step = max(0, began.Sub(written))
	}
	for name, at := range entries {
		if strings.HasPrefix(name, bootPrefix) {
			delete(entries, name)
		} else {
			entries[name] = at.Add(step)
		}
	}
	entries[bootPrefix+l.boot], entries[writtenAt] = began, now
}

// owed is what earlier runs may have used. That is all of it, unless the file can be both read and written.
func (l *ledger) owed(now time.Time, device string) (owed time.Duration) {
	if l.edit(now, device, func(wholeAt time.Time) time.Time {
		if !wholeAt.IsZero() {
			owed = min(max(0, wholeAt.Sub(now)), link.AllowanceSpan-unwritten) + unwritten
		}
		return now.Add(owed - unwritten)
	}) != nil {
		return link.AllowanceSpan
	}
	return owed
}

// SpendAll is for a file that may be an old copy. If that cannot be saved, no account starts with anything in hand either.
func (b *Bind) SpendAll() {
	b.ledger.mu.Lock()
	defer b.ledger.mu.Unlock()
	b.locked(func() {
		for _, r := range b.radios {
			r.airtime.began, r.airtime.allowance = time.Now(), link.Allowance(link.AllowanceSpan)
		}
	})
	ctx, cancel := context.WithTimeout(context.Background(), diskPatience)
	defer cancel()
	b.ledger.file.Save(ctx, SpentLedger(time.Now()))
}

// readAccount is due before a radio with a limit sends anything.
func (b *Bind) readAccount(r *radio, a Address) {
	if a.limited() && !r.accounted {
		owed := b.ledger.owed(time.Now(), a.Device)
		r.noted = owed - unwritten
		b.locked(func() { r.airtime.began, r.airtime.allowance, r.accounted = time.Now(), link.Allowance(owed), true })
	}
}

// writeAccount comes before each frame. A disk that fails stops no mail. A debt that shrinks is written too, as
// the next boot cannot tell how long this one went on.
func (b *Bind) writeAccount(r *radio, a Address) {
	now, owed := time.Now(), b.Owed(a)
	if owed > max(0, r.written.Sub(now))+unwritten || owed < r.noted-unwritten {
		r.noted, r.written = owed, now.Add(owed).Round(0) // by the time of day, so that it is written again if the clock is set on
		b.ledger.edit(now, a.Device, func(time.Time) time.Time { return r.written })
	}
}
