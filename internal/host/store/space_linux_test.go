package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/knownissue"
)

// withMounts runs a test again in a process with a mount namespace of its own. It reports whether this is that process.
func withMounts(t *testing.T) bool {
	const sign = "VOLTMESH_TEST_MOUNTS"
	if os.Getenv(sign) != "" {
		return true
	}
	t.Parallel()
	var out strings.Builder
	again := exec.Command(os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), sign+"=1"), &out, &out
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if err := again.Start(); err != nil {
		t.Skipf("a mount namespace needs root: %v", err)
	}
	if err := again.Wait(); err != nil {
		t.Fatal(out.String())
	}
	t.Log(out.String())
	return false
}

func mount(t *testing.T, dir, size string) string {
	must(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "size="+size))
	t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	return dir
}

// fill acts as another program that takes all the room.
func fill(t *testing.T, dir string) (path string) {
	file, err := os.CreateTemp(dir, "filler")
	must(t, err)
	defer file.Close()
	for err == nil {
		_, err = file.Write(make([]byte, 4096))
	}
	return file.Name()
}

// freshRoom is Room a second later.
func (r *rig) freshRoom() disk.Room {
	r.space.refresh()
	r.space.tidying.Wait()
	return r.Room()
}

func TestTheReserveOutlastsAFullDisk(t *testing.T) {
	if !withMounts(t) {
		return
	}
	for size, reserve := range map[string]int64{"2m": 256 << 10, "48m": 4 << 20} {
		node := withSign(t, mount(t, t.TempDir(), size))
		r := start(t, node)
		filler := fill(t, node)
		if room := r.freshRoom(); room.Reserve != reserve || room.Free > 0 || room.Free < -reserve/4 {
			t.Fatal(room)
		}
		// Every write that Room allows succeeds, though the other program takes whatever it can.
		record, written := numbered(1, int(reserve/200)), 0
		for r.Room().Free+reserve >= int64(len(record[0])) {
			r.add(disk.Own, record...)
			written++
			if written%50 == 0 {
				fill(t, node)
				r.reopen().expect(trusted)
			}
		}
		if err := r.do(disk.Own, disk.Write{Append: numbered(40, len(record[0]))}); !errors.Is(err, syscall.ENOSPC) || written < 160 {
			t.Fatal(written, err)
		}
		for _, record := range [][][]byte{record, numbered(1, 1000)} {
			for r.do(disk.Own, disk.Write{Append: record}) == nil {
				written++
			}
		}
		r.reopen().expect(trusted)
		if got := contentOf(r, disk.Own); len(got.records) != written || r.Room().Free > -reserve {
			t.Fatal(got, written, r.Room())
		}

		// A drop needs no room, and what it frees goes to the reserve.
		must(t, r.do(disk.Own, disk.Write{DropBelow: uint64(written)}))
		fill(t, node)
		if room := r.freshRoom(); room.Free < -reserve/3 {
			t.Error(room)
		}
		must(t, os.Remove(filler))
		if room := r.freshRoom(); room.Free < reserve || r.space.held() != reserve {
			t.Error(room, r.space.held())
		}
	}
}

// A node trims by writing its live records again, with the last eighth of the reserve.
func TestTrimmingFreesRoomOnATinyDisk(t *testing.T) {
	if !withMounts(t) {
		return
	}
	r := start(t, withSign(t, mount(t, t.TempDir(), "2m")))
	reserve := r.Room().Reserve
	for r.Room().Free > -reserve*7/8 {
		r.add(disk.Own, numbered(2, 400)...)
	}
	first, end := r.Span(disk.Own)
	for ; first+40 < end; first += 40 {
		must(t, r.do(disk.Own, disk.Write{Append: numbered(20, 400), DropBelow: first + 40}))
	}
	if room := r.Room(); room.Free < 400<<10 || end < 4000 {
		t.Error(room, end)
	}
}

func TestAFirstBootOnAFullDisk(t *testing.T) {
	if !withMounts(t) {
		return
	}
	node := withSign(t, mount(t, t.TempDir(), "2m"))
	filler := fill(t, node)
	r := start(t, node).reopen()
	r.expect(neverRun)
	if err := r.do(disk.Own, disk.Write{Append: numbered(1, 1)}); !errors.Is(err, syscall.ENOSPC) || r.Room().Free > -r.Room().Reserve {
		t.Fatal(err, r.Room())
	}
	must(t, os.Remove(filler))
	r.add(disk.Own, []byte("first"))
	r.reopen().expect(trusted)
}

func TestAReadOnlyDisk(t *testing.T) {
	if !withMounts(t) {
		return
	}
	node := withSign(t, mount(t, t.TempDir(), "8m"))
	r := start(t, node)
	r.add(disk.Own, []byte("first"))
	must(t, unix.Mount("", node, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	for range 2 {
		if err := r.do(disk.Own, disk.Write{Append: numbered(1, 1)}); !errors.Is(err, syscall.EROFS) || r.broke.Load() != nil {
			t.Fatal(err)
		}
		r.reopen().expect(trusted)
	}
	must(t, unix.Mount("", node, "", unix.MS_REMOUNT, ""))
	r.add(disk.Own, []byte("second"))
	if got := contentOf(r.reopen(), disk.Own); !got.equal(content{1, [][]byte{[]byte("first"), []byte("second")}}) {
		t.Error(got)
	}
}

func TestAFolderThatIsReadOnlyOutsideData(t *testing.T) {
	if !withMounts(t) {
		return
	}
	for _, ran := range []bool{false, true} {
		node := withSign(t, mount(t, t.TempDir(), "8m"))
		if ran {
			r := start(t, node)
			r.add(disk.Own, numbered(50, 1)...) // so the mark stays ahead for good
			r.Close()
		}
		data := filepath.Join(node, folder.DataDir)
		must(t, os.MkdirAll(data, 0o700))
		mount(t, data, "8m")
		must(t, unix.Mount("", node, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
		staysUntilOwnWrite(&rig{t: t, node: node}, empty)
	}
}

// readOnlyOutsideData returns such a folder, with a sign in it.
func readOnlyOutsideData(t *testing.T, sign string, hasRun bool) *rig {
	node := withSign(t, mount(t, t.TempDir(), "8m"))
	data := filepath.Join(node, folder.DataDir)
	must(t, os.Mkdir(data, 0o700))
	if mount(t, data, "8m"); hasRun {
		r := start(t, node)
		r.add(disk.Own, []byte("old"))
		r.Close()
	}
	must(t, os.WriteFile(filepath.Join(node, sign), nil, 0o600))
	must(t, unix.Mount("", node, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	return &rig{t: t, node: node}
}

func TestARestoreCountsOnceInAReadOnlyFolder(t *testing.T) {
	if withMounts(t) {
		staysUntilOwnWrite(readOnlyOutsideData(t, folder.RestoredFile, true), restored)
	}
}

func TestAFolderThatBecomesWritableLearnsOfTheFirstRun(t *testing.T) {
	if !withMounts(t) {
		return
	}
	r := readOnlyOutsideData(t, folder.NeverRunFile, false).reopen()
	must(t, unix.Mount("", r.node, "", unix.MS_REMOUNT, ""))
	r.add(disk.Own, []byte("mail"))
	r.Close()
	mount(t, filepath.Join(r.node, folder.DataDir), "8m")
	r.reopen().expect(empty)
}

func TestAReleasedStoreOpensWithNoBlockAndNoInodeLeft(t *testing.T) {
	if !withMounts(t) {
		return
	}
	node := released(t, mount(t, t.TempDir(), "8m,nr_inodes=32"))
	store := filepath.Join(node, folder.DataDir, DirName)
	must(t, os.WriteFile(filepath.Join(store, reserveFile), make([]byte, 1<<20), 0o600))
	fill(t, node)
	takeInodes(node)
	r := start(t, node)
	r.expectReleased(0)
	if r.add(disk.Own, numbered(61, 900)[60]); !refusedByReleases(node) {
		t.Error("an earlier release would run on the store")
	}
	r.reopen().expectReleased(1)
}

// churn writes ten times the disk's size through a log that holds a few records at a time.
func churn(t *testing.T, r *rig) {
	t.Helper()
	records := numbered(4, 15_000)
	for range 10 * r.Room().Size / 60_000 {
		_, next := r.Span(disk.Own)
		must(t, r.do(disk.Own, disk.Write{Append: records, DropBelow: next}))
	}
	r.reopen().expect(trusted)
	if got := contentOf(r, disk.Own); !slices.EqualFunc(got.records[len(got.records)-4:], records, bytes.Equal) {
		t.Error(got)
	}
}

func TestRoomComesBackWithNoInodeLeft(t *testing.T) {
	if !withMounts(t) {
		return
	}
	node := withSign(t, mount(t, t.TempDir(), "8m,nr_inodes=64"))
	r := start(t, node)
	r.add(disk.Own, []byte("first"))
	// The other program takes every inode, also those that become free.
	r.before = func(string, string) error { takeInodes(node); return nil }
	churn(t, r.reopen())
}

func TestRoomComesBackWhenNoFreedBlockDoes(t *testing.T) {
	if !withMounts(t) {
		return
	}
	node := withSign(t, mount(t, t.TempDir(), "16m"))
	r := start(t, node)
	r.add(disk.Own, []byte("first"))
	filler := r.fillAsRoot(t)
	churn(t, r.reopen())
	r.add("clinic", []byte("a friend's mark"))

	must(t, errors.Join(filler.Close(), os.Remove(filler.Name())))
	if room := r.freshRoom(); room.Free < room.Reserve || r.space.held() != room.Reserve {
		t.Error(room, r.space.held())
	}
}

func TestALargeHoardIsGivenBackOnceRootHasItsShare(t *testing.T) {
	if !withMounts(t) {
		return
	}
	r := start(t, withSign(t, mount(t, t.TempDir(), "16m")))
	r.add(disk.Own, numbered(200, 50_000)...)
	filler, err := os.OpenFile(fill(t, r.node), os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	defer filler.Close()
	var taken atomic.Int64
	r.before = func(string, string) error {
		for n := 1; n > 0 && taken.Load() < 16<<20/20; taken.Add(int64(n)) {
			n, _ = filler.Write(make([]byte, 4096))
		}
		return nil
	}
	must(t, r.reopen().do(disk.Own, disk.Write{Append: numbered(1, 100_000), DropBelow: 1 << 30}))
	r.space.probeAt = time.Time{}
	if r.freshRoom(); r.space.held() != r.space.reserve {
		t.Errorf("it holds %d bytes, and %d are free", r.space.held(), r.space.available())
	}
}

// fillAsRoot has whatever is freed gone before the store's next step, as it is for a user once root has filled the disk.
func (r *rig) fillAsRoot(t *testing.T) *os.File {
	filler, err := os.OpenFile(fill(t, r.node), os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	t.Cleanup(func() { filler.Close() })
	r.before = func(string, string) error {
		for err := error(nil); err == nil; _, err = filler.Write(make([]byte, 4096)) {
		}
		return nil
	}
	return filler
}

func TestAPurgeNeedsNoFreedBlock(t *testing.T) {
	if withMounts(t) {
		purgeAfterRoot(t, 700, 3000) // more segments than the stock has
	}
}

func TestAPurgeOfAnOversizedSegmentNeedsNoFreedBlock(t *testing.T) {
	if withMounts(t) {
		purgeAfterRoot(t, 20, 70_000)
	}
}

// withSecrets returns a store on a small disk, and what is to replace its records.
func withSecrets(t *testing.T, records uint64, size int) (*rig, map[uint64][]byte) {
	r := start(t, withSign(t, mount(t, t.TempDir(), "16m")))
	record, blanks := append(bytes.Repeat([]byte("x"), size), secret...), map[uint64][]byte{}
	for i := range records {
		r.add(disk.Own, record)
		blanks[i+1] = make([]byte, len(record))
	}
	r.freshRoom()
	return r, blanks
}

func TestAKillAtEachStepOfAPurgeThroughTheReserveCostsNoRecord(t *testing.T) {
	if !withMounts(t) {
		return
	}
	for allowed, done := int64(0), false; !done; allowed++ {
		r, blanks := withSecrets(t, 3, 70_000)
		text, filler := r.Read(disk.Own, 1), r.fillAsRoot(t)
		var left atomic.Int64
		left.Store(1 << 30)
		root := r.before
		r.before = func(step, path string) error {
			if left.Add(-1) < 0 {
				return syscall.EIO
			}
			return root(step, path)
		}
		r.reopen().freshRoom()
		left.Store(allowed)
		r.do(disk.Own, disk.Write{Replace: blanks})
		r.Close()
		done = left.Swap(1<<30) >= 0
		r.reopen().expect(trusted)
		must(t, r.do(disk.Own, disk.Write{Replace: blanks}))
		got := contentOf(r, disk.Own)
		spoilt := func(record []byte) bool { return !bytes.Equal(record, text) && !bytes.Equal(record, blanks[1]) }
		if len(got.records) != len(blanks) || slices.ContainsFunc(got.records, spoilt) || r.Unpurged() != (r.filesWith(secret) != nil) {
			t.Errorf("after %d steps it has %v, and %s have the text", allowed, got, r.filesWith(secret))
		}
		r.Close()
		must(t, errors.Join(filler.Close(), unix.Unmount(r.node, unix.MNT_DETACH)))
	}
}

func TestAReadOutlastsTheSwapOfItsSegment(t *testing.T) {
	if !withMounts(t) {
		return
	}
	r, blanks := withSecrets(t, 20, 3000)
	r.fillAsRoot(t)
	r.reopen().Read(disk.Own, 1)
	r.Commit(disk.Own, disk.Write{Replace: blanks})
	if r.writing.Wait(); r.Read(disk.Own, 20) == nil || r.broke.Load() != nil {
		t.Error("the record counts as damaged")
	}
}

func withNoReserve(t *testing.T) (r *rig, blanks map[uint64][]byte, filler string) {
	r, blanks = withSecrets(t, 3, 70_000)
	r.space.lend(r.space.held())
	return r, blanks, fill(t, r.node)
}

func TestAPurgeNeedsNoReserve(t *testing.T) {
	knownissue.Expect(t, "Erased mail can stay on a full disk")
	if !withMounts(t) {
		return
	}
	r, blanks, _ := withNoReserve(t)
	if must(t, r.do(disk.Own, disk.Write{Replace: blanks})); r.filesWith(secret) != nil {
		t.Errorf("%s still have it", r.filesWith(secret))
	}
}

func TestAPurgeThatHasNoRoomSaysSo(t *testing.T) {
	if !withMounts(t) {
		return
	}
	r, blanks, filler := withNoReserve(t)
	for _, replace := range []map[uint64][]byte{blanks, {}} {
		if must(t, r.do(disk.Own, disk.Write{Replace: replace})); r.filesWith(secret) == nil || !r.Unpurged() {
			t.Errorf("%s have the text, and the store says %v", r.filesWith(secret), r.Unpurged())
		}
	}
	must(t, os.Remove(filler))
	if must(t, r.do(disk.Own, disk.Write{Replace: blanks})); r.filesWith(secret) != nil || r.Unpurged() {
		t.Errorf("with room, %s have the text, and the store says %v", r.filesWith(secret), r.Unpurged())
	}
}

func purgeAfterRoot(t *testing.T, records uint64, size int) {
	r, blanks := withSecrets(t, records, size)
	r.fillAsRoot(t)
	must(t, r.reopen().do(disk.Own, disk.Write{Replace: blanks}))
	if held := r.space.held(); held < r.space.reserve*15/16 {
		t.Errorf("%d bytes of the reserve are left", held)
	}
	r.add(disk.Own, []byte("more"))
	if r.reopen().expect(trusted); r.filesWith(secret) != nil || len(contentOf(r, disk.Own).records) != len(blanks)+1 || r.space.stock.count() != segmentsInStock {
		t.Errorf("%s still have it, and the stock has %d files", r.filesWith(secret), r.space.stock.count())
	}
}

func takeInodes(dir string) {
	for {
		file, err := os.CreateTemp(dir, "inode")
		if err != nil {
			return
		}
		file.Close()
	}
}

func TestWhatFriendsHaveDroppedDoesNotPinTheReserve(t *testing.T) {
	if !withMounts(t) {
		return
	}
	node := withSign(t, mount(t, t.TempDir(), "48m"))
	r := start(t, node)
	fill(t, node)
	for round := range uint64(60) {
		for friend := range 24 {
			must(t, r.do(fmt.Sprint("home-", friend), disk.Write{Append: numbered(1, 2000), DropBelow: round + 1}))
		}
	}
	if room := r.freshRoom(); room.Free < -room.Reserve/4 {
		t.Error(room)
	}
}

func TestAReserveThatCannotBeCutIsRemoved(t *testing.T) {
	t.Parallel()
	var wedged atomic.Bool
	r := (&rig{t: t, node: newNode(t), before: func(step, path string) error {
		if step == "remove" && filepath.Base(path) == reserveFile {
			wedged.Store(false)
		}
		if wedged.Load() && (step == "write" || step == "truncate") {
			return syscall.ENOSPC
		}
		return nil
	}}).reopen()
	r.add(disk.Own, []byte("mail"))
	wedged.Store(true)
	r.add(disk.Own, []byte("acknowledged"))
}

func TestWritesTakeRoomDuringASlowTidy(t *testing.T) {
	if !withMounts(t) {
		return
	}
	r := start(t, withSign(t, mount(t, t.TempDir(), "2m")))
	r.add(disk.Own, numbered(1, 1000)...)
	r.space.changing.Lock()
	defer r.space.changing.Unlock()
	before := r.Room()
	for range 10 {
		r.add(disk.Own, numbered(50, 1000)...)
	}
	if after := r.Room(); before.Free-after.Free < 300_000 {
		t.Errorf("500 kB were written, and the room went from %+v to %+v", before, after)
	}
}
