package endurance

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/store"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

var fullSeeds = flag.Uint64("full-seeds", 40, "how many sizes of disk and body to fill")

// withMounts runs a test again in a process with a mount namespace of its own. It reports whether this is that process.
func withMounts(t *testing.T) bool {
	const sign = "VOLTMESH_TEST_MOUNTS"
	if os.Getenv(sign) != "" {
		return true
	}
	var out strings.Builder
	_, cases, _ := strings.Cut(flag.Lookup("test.run").Value.String(), "/")
	again := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$/"+cases, "-full-seeds", fmt.Sprint(*fullSeeds))
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), sign+"=1"), &out, &out
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if err := again.Start(); err != nil {
		t.Skipf("a mount namespace needs root: %v", err)
	}
	if err := again.Wait(); err != nil {
		t.Fatal(out.String())
	}
	return false
}

// A storeDrive is the real store, on a file system of its own.
type storeDrive struct {
	*store.Store
	finished chan string
	ended    map[string]bool
}

func newStoreDrive(t *testing.T, size int) *storeDrive {
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size="+strconv.Itoa(size)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	d := &storeDrive{finished: make(chan string, 8), ended: map[string]bool{}}
	err := folder.MarkNeverRun(dir)
	if err == nil {
		d.Store, err = store.Open(dir, identity.Certificate{}, store.Events{Finished: func(log string) { d.finished <- log }, Broken: func(err error) { t.Error(err) }})
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	return d
}

func (d *storeDrive) finish(log string) error {
	for !d.ended[log] {
		d.ended[<-d.finished] = true
	}
	delete(d.ended, log)
	return d.Settle(log)
}

// A filling is a node with a small disk, its friend, and two others.
type filling struct {
	*town
	dice           *rand.Rand
	small          *home
	others         []*home
	body, spread   int // bytes
	atOnce, offers int
	keyed          bool
}

// between is uniform in the logarithm.
func between(dice *rand.Rand, low, high float64) int {
	return int(low * math.Pow(high/low, dice.Float64()))
}

func newFilling(t *testing.T, seed uint64) *filling {
	dice := rand.New(rand.NewPCG(seed, 50))
	f := &filling{town: &town{t: t, now: time.Second}, dice: dice, body: between(dice, 8, mail.MaxBody), atOnce: between(dice, 0.2, 200) + 1, keyed: dice.IntN(2) == 0}
	f.spread = dice.IntN(2) * dice.IntN(f.body)
	size := between(dice, 1<<20, float64(min(48<<20, 2<<20+f.body<<13)))
	t.Logf("a disk of %d KiB; bodies of %d to %d bytes, %d at once; keyed: %t", size>>10, f.body-f.spread, f.body, f.atOnce, f.keyed)
	f.small = f.add("gauge", newStoreDrive(t, size), "mast")
	f.add("mast", nil, "gauge", "harbour", "county")
	f.others = []*home{f.add("harbour", nil, "mast"), f.add("county", nil, "mast")}
	f.run(time.Second)
	return f
}

// offerSome returns the ids of what was accepted.
func (f *filling) offerSome(from, to *home, deadline time.Duration) ([]string, error) {
	offers := make([]mail.Offer, min(f.atOnce, 1+128<<10/f.body))
	for i := range offers {
		offers[i] = mail.Offer{To: to.name, Body: make([]byte, f.body-f.dice.IntN(f.spread+1)), Deadline: deadline}
		if f.offers++; f.keyed {
			offers[i].IdempotencyKey = strconv.Itoa(f.offers)
		}
	}
	ids, err := from.offer(offers...)
	if err != nil {
		f.run(time.Second)
	}
	return slices.DeleteFunc(ids, func(id string) bool { return id == "" }), err
}

// fillOutbox writes to the others, which are dark, until the disk stays full.
func (f *filling) fillOutbox(deadline time.Duration) map[*home][]string {
	f.setDark(true, f.others...)
	f.setDark(f.dice.IntN(3) == 0, f.small)
	sent := map[*home][]string{}
	for n, refusals := 0, 0; refusals < 3; n++ {
		to := f.others[n%len(f.others)]
		ids, err := f.offerSome(f.small, to, deadline)
		if sent[to] = append(sent[to], ids...); errors.Is(err, mail.ErrDiskFull) {
			refusals++
		} else if f.now > deadline {
			f.t.Fatal("the disk does not fill:", err)
		}
	}
	f.perhapsRestart()
	return sent
}

func (f *filling) perhapsRestart() {
	if f.run(3 * time.Second); f.dice.IntN(2) == 0 {
		f.small.boot()
		f.run(15 * time.Second)
	}
}

func (f *filling) expect(what string, done func() bool) {
	f.t.Helper()
	if !f.until(30*time.Minute, done) {
		s := f.small.status()
		first, _, _ := f.small.box.Outbox(f.now, "", 1)
		f.t.Fatalf("it is not so that %s: %+v; %d pending, %d unconfirmed, %d unread; %+v", what, f.small.Room(), s.Pending, s.Unconfirmed, s.Unread, first)
	}
}

func (f *filling) expectRoom() {
	f.t.Helper()
	f.expect("all is settled", func() bool { s := f.small.status(); return s.Pending+s.Unconfirmed == 0 })
	f.expect("the node takes offers again", func() bool {
		ids, _ := f.offerSome(f.small, f.others[0], time.Hour)
		return len(ids) > 0
	})
}

func (f *filling) send() {
	sent := f.fillOutbox(mail.MaxDeadline)
	f.setDark(false, f.small)
	if f.dice.IntN(2) == 0 { // or else one returns at a time, so that every other letter must be carried
		f.setDark(false, f.others...)
	}
	for _, to := range f.others {
		f.setDark(false, to)
		var got []string
		f.expect("all arrives at "+string(to.name), func() bool {
			for _, m := range to.handle(1000) {
				got = append(got, m.ID)
			}
			return slices.Equal(got, sent[to])
		})
	}
}

func (f *filling) expire() {
	f.fillOutbox(20 * time.Minute)
	f.run(21 * time.Minute)
	f.setDark(false, f.homes...)
}

func (f *filling) acknowledge() {
	from := f.others[0]
	var sent, got []string
	for f.until(20*time.Second, func() bool { return from.status().Pending == 0 }) {
		ids, _ := f.offerSome(from, f.small, mail.MaxDeadline)
		sent = append(sent, ids...)
	}
	f.perhapsRestart()
	step := len(sent)/between(f.dice, 1, 200) + 1
	f.expect("all is read", func() bool {
		for _, m := range f.small.handle(step) {
			got = append(got, m.ID)
		}
		return slices.Equal(got, sent)
	})
}

func TestAFullNodeCanSendAcknowledgeAndFreeRoom(t *testing.T) {
	if long.Test(t); !withMounts(t) {
		return
	}
	for name, play := range map[string]func(*filling){"send": (*filling).send, "expire": (*filling).expire, "acknowledge": (*filling).acknowledge} {
		for seed := range *fullSeeds {
			t.Run(fmt.Sprint(name, "-", seed), func(t *testing.T) {
				t.Parallel()
				f := newFilling(t, seed)
				play(f)
				f.expectRoom()
			})
		}
	}
}
