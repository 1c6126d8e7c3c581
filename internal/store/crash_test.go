package store

import (
	"bytes"
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/folder"
)

// A platter knows what has been synced. A power cut keeps that, and any part of the rest: each name, each sector and
// each file's length has a fate of its own.
type platter struct {
	random *rand.Rand
	names  map[string]map[string]bool // by folder; true for a folder
	bytes  map[string][]byte
}

func newPlatter(seed uint64, node string) *platter {
	return &platter{random: rand.New(rand.NewPCG(seed, 2)), names: map[string]map[string]bool{node: list(node)}, bytes: map[string][]byte{}}
}

func list(dir string) map[string]bool {
	names := map[string]bool{}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Name() != reserveFile {
			names[entry.Name()] = entry.IsDir()
		}
	}
	return names
}

// note is called before a step that will succeed.
func (p *platter) note(step, path string) {
	switch step {
	case "sync":
		p.bytes[path], _ = os.ReadFile(path)
	case "sync names":
		p.names[path] = list(path)
		maps.DeleteFunc(p.bytes, func(file string, _ []byte) bool { return filepath.Dir(file) == path && !exists(file) })
	}
}

// cut writes into another folder what a power cut might leave of dir.
func (p *platter) cut(t *testing.T, dir, into string) {
	now, all := list(dir), list(dir)
	maps.Copy(all, p.names[dir])
	for _, name := range slices.Sorted(maps.Keys(all)) {
		_, there := now[name]
		_, synced := p.names[dir][name]
		from, to := filepath.Join(dir, name), filepath.Join(into, name)
		if there != synced && p.random.IntN(2) == 0 {
			continue
		}
		if all[name] {
			must(t, os.Mkdir(to, 0o700))
			p.cut(t, from, to)
			continue
		}
		old, cached := p.bytes[from], p.bytes[from]
		if there {
			cached, _ = os.ReadFile(from)
		}
		short, long := min(len(old), len(cached)), max(len(old), len(cached))
		left := make([]byte, []int{short, long, long, short + p.random.IntN(long-short+1)}[p.random.IntN(4)])
		copy(left, old)
		losing := []float64{0, 0.02, 0.5, 1}[p.random.IntN(4)]
		for at := 0; at < min(len(left), len(cached)); at += 512 {
			if p.random.Float64() >= losing {
				copy(left[at:], cached[at:min(at+512, len(cached))])
			}
		}
		must(t, os.WriteFile(to, left, 0o600))
	}
}

// boot opens what a power cut might leave, as the same files.
func (p *platter) boot(t *testing.T, node string, check func(*rig)) {
	after, err := os.MkdirTemp(filepath.Dir(node), "cut")
	must(t, err)
	defer os.RemoveAll(after)
	p.cut(t, node, after)
	path := filepath.Join(after, folder.DataDir, DirName, headsFile)
	image, _ := readHeads(path)
	if header, ok := decodeHeader(image); ok {
		header.file = identify(path)
		edit(t, path, func(b []byte) []byte { copy(b, header.encode()); return b })
	}
	r := start(t, after)
	defer r.Close()
	check(r)
}

// A history is what the callers know: what was settled, and the write whose fate they have not heard.
type history struct {
	first   map[string]uint64
	records map[string][][]byte // with those that were dropped
	log     string
	pending disk.Write
}

func (h *history) apply(log string, w disk.Write) {
	h.first[log], h.records[log] = max(h.first[log], w.DropBelow), slices.Concat(h.records[log], w.Append)
	if w.Erase {
		h.first[log], h.records[log] = 0, nil
	}
}

// check holds a disk to the promises of [disk.Write].
func (h *history) check(t *testing.T, r *rig) {
	t.Helper()
	if r.Origin().Suspect != "" || r.Damage() != "" {
		t.Fatalf("a crash made the store suspect: %s: %s", r.Origin().Suspect, r.Damage())
	}
	if r.Origin().New != (len(contentOf(r, disk.Own).records) == 0) {
		t.Fatalf("the origin is %+v, and the own log holds %v", r.Origin(), contentOf(r, disk.Own))
	}
	for _, log := range logNames {
		got, settled := contentOf(r, log), h.records[log]
		var w disk.Write
		if log == h.log {
			w = h.pending
		}
		if w.Erase && got.next() == 1 {
			continue
		}
		most, drop := slices.Concat(settled, w.Append), max(1, h.first[log])
		if got.next() == uint64(len(most)+1) {
			drop = max(drop, w.DropBelow)
		}
		if got.next() <= uint64(len(settled)) || got.next() > uint64(len(most)+1) || got.first > drop ||
			!slices.EqualFunc(got.records, most[got.first-1:got.next()-1], bytes.Equal) {
			t.Fatalf("%s holds %v; settled were %d from %d, and %d in flight", log, got, len(settled), drop, len(w.Append))
		}
	}
}

// believe takes what a new boot reads as settled.
func (h *history) believe(r *rig) {
	for _, log := range logNames {
		got := contentOf(r, log)
		all := h.records[log]
		if log == h.log {
			all = slices.Concat(all, h.pending.Append)
		}
		h.first[log], h.records[log] = got.first, all[:got.next()-1]
	}
	h.log = ""
}

// play makes random writes, and cuts the power of a copy before every step. fault says which steps fail.
func play(t *testing.T, seed uint64, writes int, fault func(random *rand.Rand, step string) error, restarted func()) {
	node, random := newNode(t), rand.New(rand.NewPCG(seed, 3))
	p, h := newPlatter(seed, node), &history{first: map[string]uint64{}, records: map[string][][]byte{}}
	// The checks run on the test's goroutine, while the store's waits.
	type call struct {
		step, path string
		result     chan error
	}
	calls := make(chan call)
	r := &rig{t: t, node: node, segment: 48 << 10, before: func(step, path string) error {
		c := call{step, path, make(chan error)}
		calls <- c
		return <-c.result
	}}
	run := func(f func()) {
		done := make(chan bool)
		go func() { defer close(done); f() }()
		for {
			select {
			case <-done:
				return
			case c := <-calls:
				func() {
					err := errors.New("the test has failed")
					defer func() {
						c.result <- err
						if t.Failed() {
							go func() {
								for c := range calls {
									c.result <- err
								}
							}()
							<-done
						}
					}()
					if c.step != "open" {
						p.boot(t, node, func(after *rig) { h.check(t, after) })
					}
					if err = fault(random, c.step); err == nil {
						p.note(c.step, c.path)
					}
				}()
			}
		}
	}
	restart := func() {
		for again := true; again; again = r.Stats().Err != nil {
			restarted()
			run(func() { r.reopen() })
			h.check(t, r)
		}
		h.believe(r)
	}
	restart()
	for range writes {
		h.log = logNames[random.IntN(len(logNames))]
		h.pending = anyWrite(random, r, h.log)
		var err error
		run(func() { err = r.do(h.log, h.pending) })
		if r.broke.Load() != nil {
			restart()
			continue
		}
		if err == nil {
			h.apply(h.log, h.pending)
		}
		h.log = ""
		p.boot(t, node, func(after *rig) {
			h.check(t, after)
			after.add(disk.Own, []byte("next"))
			after.reopen().expect(trusted)
		})
		if random.IntN(10) == 0 || err != nil && strings.Contains(err.Error(), errKilled.Error()) {
			restart()
		}
	}
}

var errKilled = errors.New("the process is dead")

func TestAPowerCutAtEveryStep(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		play(t, seed, 20, func(*rand.Rand, string) error { return nil }, func() {})
	}
}

// What the next process reads may be in the page cache only. It must outlive a power cut all the same.
func TestAKillAndThenAPowerCut(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		dead := false
		play(t, seed, 20, func(random *rand.Rand, step string) error {
			if dead = dead || strings.HasPrefix(step, "sync") && random.IntN(9) == 0; dead {
				return errKilled
			}
			return nil
		}, func() { dead = false })
	}
}

func TestAFailedWriteLeavesNothingOrBreaksTheStore(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		play(t, seed, 20, func(random *rand.Rand, _ string) error {
			if random.IntN(15) == 0 {
				return []error{syscall.EIO, syscall.ENOSPC}[random.IntN(2)]
			}
			return nil
		}, func() {})
	}
}

// A boot repairs what showed the damage, so a power cut in that boot must not lose the suspicion.
func TestAPowerCutHidesNoDamage(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		r := &rig{t: t, node: newNode(t)}
		p, damagedYet := newPlatter(seed, r.node), false
		r.before = func(step, path string) error {
			if damagedYet {
				for range 4 {
					p.boot(t, r.node, func(after *rig) { after.expect(damaged) })
				}
			}
			p.note(step, path)
			return nil
		}
		r.reopen()
		for _, log := range []string{disk.Own, "a", "b", "c", "d", "clinic"} { // so the last head is not in the header's sector
			r.add(log, numbered(3, 100)...)
		}
		last := r.reopen().segments("clinic")[0]
		must(t, os.Truncate(last, 150))
		p.note("sync", last)
		damagedYet = true
		r.reopen().expect(damaged)
	}
}

// seeds is how many histories each test plays. Set it with -seeds for a longer search.
var seeds uint64

func init() { flag.Uint64Var(&seeds, "seeds", 3, "histories for each crash test") }
