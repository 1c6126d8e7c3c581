package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	bolt "go.etcd.io/bbolt"

	disk "harborline.example/voltmesh/internal/olddisk"
)

type model map[string][]byte

func (m model) apply(changes []disk.Change) {
	for _, c := range changes {
		if m[c.Key] = c.Value; c.Value == nil {
			delete(m, c.Key)
		}
	}
}

// A rig is a store with a driver that the test steps by hand.
type rig struct {
	*Store
	t        testing.TB
	finished chan struct{}
	breaks   atomic.Int32
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string) *rig {
	t.Helper()
	r := &rig{t: t, finished: make(chan struct{}, 1)}
	var err error
	r.Store, err = Open(dir, Events{Finished: func() { r.finished <- struct{}{} }, Broken: func(error) { r.breaks.Add(1) }})
	check(t, err)
	t.Cleanup(func() { r.Close() })
	return r
}

func (r *rig) commit(changes ...disk.Change) error {
	r.Commit(changes)
	<-r.finished
	return r.Settle()
}

func (r *rig) all() model { return maps.Collect(r.Scan("", "")) }

// expect compares a scan, with a Get nested in each step, to the model.
func (r *rig) expect(m model, prefix, from string) {
	r.t.Helper()
	want := slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(k string) bool { return k < from || !strings.HasPrefix(k, prefix) })
	var got []string
	for key, value := range r.Scan(prefix, from) {
		if got = append(got, key); !bytes.Equal(value, m[key]) || !bytes.Equal(r.Get(key), value) || r.Get(key) == nil {
			r.t.Fatalf("wrong value under %q", key)
		}
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("Scan(%q, %q) gave %q, want %q", prefix, from, got, want)
	}
	if (r.Get(from) == nil) != (m[from] == nil) {
		r.t.Fatalf("Get(%q) is wrong about presence", from)
	}
}

func randomKey(rng *rand.Rand) string { return fmt.Sprintf("%c/%d", 'a'+rng.IntN(3), rng.IntN(150)) }

func randomBatch(rng *rand.Rand) []disk.Change {
	changes := make([]disk.Change, rng.IntN(60))
	for i := range changes {
		if changes[i].Key = randomKey(rng); rng.IntN(3) > 0 {
			changes[i].Value = bytes.Repeat([]byte{byte(rng.Uint32())}, rng.IntN(1<<rng.IntN(14)))
		}
	}
	return changes
}

// filled makes a closed store with a few levels of pages, and returns its file.
func filled(t testing.TB) (model, []byte) {
	rng, dir, m := rand.New(rand.NewPCG(1, 1)), t.TempDir(), model{}
	r := open(t, dir)
	for range 6 {
		batch := randomBatch(rng)
		m.apply(batch)
		check(t, r.commit(batch...))
	}
	check(t, r.Close())
	file, err := os.ReadFile(filepath.Join(dir, FileName))
	check(t, err)
	return m, file
}

func folderWith(t testing.TB, file []byte) string {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, FileName), file, 0o600))
	return dir
}

func TestReadsSeeOnlySettledBatches(t *testing.T) {
	rng, dir, m := rand.New(rand.NewPCG(2, 2)), t.TempDir(), model{}
	r := open(t, dir)
	for step := range 200 {
		batch := randomBatch(rng)
		if r.Store.commit = (*bolt.Tx).Commit; step%5 == 1 || step%15 == 2 {
			r.Store.commit = func(tx *bolt.Tx) error { return errors.Join(syscall.EIO, tx.Rollback()) }
		}
		r.Commit(slices.Clone(batch))
		r.Together(func() { r.expect(m, "", "") })
		r.expect(m, "a/", "")
		<-r.finished
		r.Together(func() {
			r.expect(m, "b/", randomKey(rng))
			if r.Settle() == nil {
				m.apply(batch)
			}
			r.expect(m, "", "")
		})
		r.expect(m, "", randomKey(rng))
		if r.breaks.Load() != 0 {
			t.Fatal("a failure that left no trace broke the store")
		}
		if step%20 == 19 || step%20 == 6 { // the second follows a failure
			check(t, r.Close())
			if r = open(t, dir); r.Damage() != "" {
				t.Fatalf("a sound store was called damaged: %s", r.Damage())
			}
		}
	}
}

func TestFailedLastSyncBreaksTheStoreBeforeItIsReported(t *testing.T) {
	m, file := filled(t)
	dir := folderWith(t, file)
	r := open(t, dir)
	r.Store.commit = func(tx *bolt.Tx) error { return errors.Join(tx.Commit(), syscall.EIO) }
	batch := randomBatch(rand.New(rand.NewPCG(5, 5)))
	r.Commit(slices.Clone(batch))
	if <-r.finished; r.breaks.Load() != 1 {
		t.Fatal("a batch that is in the file would be reported as refused")
	}
	r.Store.commit = (*bolt.Tx).Commit
	if r.Settle() == nil || r.commit(disk.Change{Key: "later", Value: []byte("x")}) == nil {
		t.Error("the store went on")
	}
	r.expect(m, "", "")
	check(t, r.Close())
	m.apply(batch)
	if r = open(t, dir); r.Damage() != "" {
		t.Error(r.Damage())
	}
	r.expect(m, "", "")
}

func TestReadOnlyDisk(t *testing.T) {
	m, file := filled(t)
	dir, refusal := folderWith(t, file), error(syscall.EACCES)
	defer func() { openFile = os.OpenFile }()
	openFile = func(name string, flag int, mode os.FileMode) (*os.File, error) {
		if flag&os.O_RDWR != 0 && refusal != nil {
			return nil, &os.PathError{Op: "open", Path: name, Err: refusal}
		}
		return os.OpenFile(name, flag, mode)
	}
	if _, err := Open(dir, Events{}); err == nil || !strings.Contains(err.Error(), "must be able to write") {
		t.Errorf("a file that may not be written gave %v", err)
	}
	refusal = syscall.EROFS
	r, change := open(t, dir), disk.Change{Key: "k", Value: []byte("v")}
	if err := r.commit(change); err == nil || !strings.Contains(err.Error(), "mount it for writing") || r.breaks.Load() != 0 {
		t.Errorf("a read-only disk gave %v", err)
	}
	r.expect(m, "", "")
	if refusal = nil; r.commit(change) == nil || r.breaks.Load() != 1 {
		t.Error("the store did not ask to be opened again")
	}
	check(t, r.Close())
	check(t, open(t, dir).commit(change))
}

func TestCopyTakenDuringACommitOpens(t *testing.T) {
	old, before := filled(t)
	dir := folderWith(t, before)
	check(t, open(t, dir).commit(randomBatch(rand.New(rand.NewPCG(3, 3)))...))
	after, err := os.ReadFile(filepath.Join(dir, FileName))
	check(t, err)
	// bbolt writes the new pages in order, and the meta page last.
	for written := 2 * pageSize; written <= len(after); written += 8 * pageSize {
		frozen := make([]byte, len(after))
		copy(frozen, before)
		copy(frozen[2*pageSize:written], after[2*pageSize:])
		r := open(t, folderWith(t, frozen))
		if r.expect(old, "", ""); r.Damage() != "" {
			t.Fatal(r.Damage())
		}
	}
}

func TestFlippedBitIsHarmlessOrReported(t *testing.T) {
	m, file := filled(t)
	rng, reported, kept := rand.New(rand.NewPCG(4, 4)), 0, 0
	for i := range 5000 {
		at := rng.IntN(len(file))
		if i%4 > 0 {
			at = at/pageSize*pageSize + rng.IntN(96) // where the structure is
		}
		bit := byte(1) << rng.IntN(8)
		file[at] ^= bit
		got := model{}
		damage := auditFile(bytes.NewReader(file), int64(len(file)), func(key, value []byte) { got[string(key)] = value })
		if damage != "" {
			reported, kept = reported+1, kept+len(got)
		} else if !maps.EqualFunc(got, m, bytes.Equal) {
			t.Fatalf("a flip at %d went unseen", at)
		}
		if i%100 == 1 { // and bbolt agrees with the audit
			r := open(t, folderWith(t, file))
			r.expect(got, "", "")
			check(t, r.commit(randomBatch(rng)...))
		}
		file[at] ^= bit
	}
	if reported < 500 || kept < reported*len(m)*8/10 {
		t.Errorf("%d flips were reported, and on average %d of %d records kept", reported, kept/max(reported, 1), len(m))
	}
}

func TestDamageIsReportedUntilACommitFollows(t *testing.T) {
	_, file := filled(t)
	used := len(bytes.TrimRight(file, "\x00"))
	for name, damaged := range map[string][]byte{
		"zeroed tail": append(slices.Clone(file[:used/2]), make([]byte, len(file)-used/2)...),
		"cut short":   file[:used/2],
		"zeroed head": append(make([]byte, 2*pageSize), file[2*pageSize:]...),
		"empty":       nil,
	} {
		dir := folderWith(t, damaged)
		for start, want := range []bool{true, true, false} {
			r := open(t, dir)
			if (r.Damage() != "") != want {
				t.Errorf("%s, start %d: damage %q", name, start, r.Damage())
			}
			if start == 1 {
				check(t, r.commit(disk.Change{Key: "k", Value: []byte("v")}))
			}
			check(t, r.Close())
		}
	}
}

func TestDamageWhileOpen(t *testing.T) {
	value := bytes.Repeat([]byte("precious"), 1000)
	for name, harm := range map[string]func(*os.File, int64) error{
		"flip": func(f *os.File, at int64) error { _, err := f.WriteAt([]byte("P"), at); return err },
		"panic": func(f *os.File, at int64) error {
			_, err := f.WriteAt(make([]byte, 16), at/pageSize*pageSize)
			return err
		},
		"fault": func(f *os.File, _ int64) error { return f.Truncate(2 * pageSize) },
	} {
		dir := t.TempDir()
		r := open(t, dir)
		check(t, r.commit(disk.Change{Key: "k", Value: value}))
		content, err := os.ReadFile(r.path)
		check(t, err)
		file, err := os.OpenFile(r.path, os.O_WRONLY, 0)
		check(t, err)
		check(t, errors.Join(harm(file, int64(bytes.Index(content, value))), file.Close()))
		if r.Get("k") != nil || len(r.all()) != 0 || r.breaks.Load() != 1 || r.commit(disk.Change{Key: "j"}) == nil {
			t.Errorf("%s: the store went on, with %d reports", name, r.breaks.Load())
		}
		check(t, r.Close())
		if open(t, dir).Damage() == "" {
			t.Errorf("%s: the next start saw no damage", name)
		}
	}
}

// fillDisk makes every write to a file fail, in the whole process, until the function that it returns is called.
func fillDisk(t *testing.T) (free func()) {
	var old syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &old))
	check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: old.Max}))
	return func() { check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &old)) }
}

func TestFullDisk(t *testing.T) {
	if os.Getenv("VOLTMESH_TEST_ALONE") == "" { // the limit would also stop the test's own log
		cmd := exec.Command(os.Args[0], "-test.run=^TestFullDisk$")
		cmd.Env = append(os.Environ(), "VOLTMESH_TEST_ALONE=1")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	m, file := filled(t)
	damaged := slices.Clone(file)
	damaged[8]++ // in a page header, so no record is lost
	for _, c := range []struct {
		dir  string
		want model
	}{{t.TempDir(), model{}}, {folderWith(t, file), maps.Clone(m)}, {folderWith(t, damaged), maps.Clone(m)}} {
		free := fillDisk(t)
		r := open(t, c.dir)
		refusal := r.commit(disk.Change{Key: "refused", Value: []byte("x")})
		free()
		if refusal == nil || r.Stats().Err == nil || r.breaks.Load() != 0 {
			t.Fatalf("on a full disk: %v, %+v", refusal, r.Stats())
		}
		r.expect(c.want, "", "")
		c.want["taken"] = []byte("y")
		check(t, r.commit(disk.Change{Key: "taken", Value: c.want["taken"]}))
		r.expect(c.want, "", "")
		check(t, r.Close())
		open(t, c.dir).expect(c.want, "", "")
	}
}

func TestRefusals(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "store-2.db"), nil, 0o600))
	if _, err := Open(dir, Events{}); err == nil || !strings.Contains(err.Error(), "format") {
		t.Errorf("a newer format gave %v", err)
	}
	if err := explainOpen("f", syscall.EINVAL); !errors.Is(err, errUnmappable) || !strings.Contains(err.Error(), "symbolic link") {
		t.Errorf("a failed mmap gave %v", err)
	}
}

func FuzzAudit(f *testing.F) {
	m, file := filled(f)
	f.Add(uint32(16), []byte{1})
	f.Add(uint32(3*pageSize+8), []byte{1, 0, 255, 255})
	f.Fuzz(func(t *testing.T, at uint32, patch []byte) {
		patched, got := slices.Clone(file), model{}
		copy(patched[at%uint32(len(file)):], patch)
		damage := auditFile(bytes.NewReader(patched), int64(len(file)), func(key, value []byte) { got[string(key)] = value })
		if damage == "" && !maps.EqualFunc(got, m, bytes.Equal) {
			t.Error("the records changed unseen")
		}
	})
}
