package store

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/disk"
)

func TestBootsLeaveNoFiles(t *testing.T) {
	t.Parallel()
	r, records := start(t, newNode(t)), numbered(60, 1100) // two blocks
	for _, record := range records {
		r.reopen().add(disk.Own, record)
	}
	if r.reopen().expect(trusted); len(r.segments(disk.Own)) != 1 || !contentOf(r, disk.Own).equal(content{1, records}) {
		t.Error(r.segments(disk.Own), contentOf(r, disk.Own))
	}
}

func TestABootGoesOnAnywhereNearTheEndOfABlock(t *testing.T) {
	t.Parallel()
	r := start(t, newNode(t))
	for gap := range 32 {
		r.add(fmt.Sprint("log-", gap), numbered(1, blockSize-gap)...)
	}
	r.reopen()
	for gap := range 32 {
		r.add(fmt.Sprint("log-", gap), []byte("second"))
	}
	r.reopen()
	for gap := range 32 {
		log := fmt.Sprint("log-", gap)
		if want := (content{1, append(numbered(1, blockSize-gap), []byte("second"))}); !contentOf(r, log).equal(want) || len(r.segments(log)) != 1 {
			t.Error(log, contentOf(r, log), r.segments(log))
		}
	}
}

func missing(c content) int {
	return len(c.records) - len(slices.DeleteFunc(slices.Clone(c.records), func(b []byte) bool { return b == nil }))
}

func TestABadSectorCostsTheRestOfItsBlock(t *testing.T) {
	t.Parallel()
	for segment := range 3 {
		r, want := healthy(t)
		const sector = 20 << 10
		bad := r.segments(disk.Own)[segment]
		r.reading = func(path string, offset int64, n int) (int, error) {
			if path == bad && offset <= sector && sector < offset+int64(n) {
				return int(sector - offset), syscall.EIO
			}
			return n, nil
		}
		r.reopen().expect(damaged)
		// Five records touch those 12 KiB. In the last segment one more may have been there.
		got := contentOf(r, disk.Own)
		if n := missing(got); n == 0 || n > 6 || got.next() < want[disk.Own].next() || r.broke.Load() != nil {
			t.Errorf("segment %d: %d records of %v are lost", segment, n, got)
		}
		staysUntilOwnWrite(r, damaged)
	}
}

func TestABadInodeCostsItsSegment(t *testing.T) {
	t.Parallel()
	for log, origin := range map[string]cause{disk.Own: damaged, "clinic": trusted} {
		for segment := range 3 {
			r, _ := healthy(t)
			bad := r.segments(log)[segment]
			r.before = func(_, path string) error {
				if path == bad {
					return unix.EUCLEAN
				}
				return nil
			}
			r.reading = func(path string, _ int64, n int) (int, error) { return n, r.before("", path) }
			if r.reopen().expect(origin); missing(contentOf(r, log)) == 0 || missing(contentOf(r, log)) > 28 {
				t.Errorf("%s lost %d records", log, missing(contentOf(r, log)))
			}
			r.add(disk.Own, []byte("own"))
			r.add(log, numbered(40, 3000)...)
			_, next := r.Span(log)
			must(t, r.do(log, disk.Write{DropBelow: next - 1}))
			if r.reopen().expect(trusted); len(r.segments(log)) != 2 || r.Stats().Err != nil {
				t.Error("the file that cannot be removed holds up others:", r.segments(log), r.Stats().Err)
			}
		}
	}
}

// After a power cut the head lags, and vouches for nothing in the last segment.
func TestAnUnreadableEndIsNoTornWrite(t *testing.T) {
	t.Parallel()
	r := start(t, newNode(t))
	r.add(disk.Own, []byte("first"))
	oldHeads, err := files{}.readHeads(r.files.path(headsFile))
	must(t, err)
	r.afresh().add(disk.Own, []byte("confirmed"))
	edit(t, r.files.path(headsFile), func([]byte) []byte { return oldHeads })
	must(t, removeMark(r.node))
	r.reading = func(path string, _ int64, n int) (int, error) {
		if n > 0 && strings.HasSuffix(path, "2") {
			return 0, syscall.EIO
		}
		return n, nil
	}
	staysUntilOwnWrite(r, damaged)
}

func TestWritesLeaveABadSectorBehind(t *testing.T) {
	t.Parallel()
	for _, failing := range []string{"write", "sync"} { // the second cannot be taken back
		var bad string
		r := (&rig{t: t, node: newNode(t), before: func(step, path string) error {
			if path == bad && step == failing {
				return syscall.EIO
			}
			return nil
		}}).reopen()
		r.add(disk.Own, []byte("first"))
		bad = r.segments(disk.Own)[0]
		if r.do(disk.Own, disk.Write{Append: numbered(1, 1)}) == nil {
			t.Fatal("the write did not fail")
		}
		if failing = "write"; r.broke.Load() != nil {
			r.reopen()
		}
		r.add(disk.Own, []byte("second"))
	}
}

func TestWritesGoOnWithNoInodeLeft(t *testing.T) {
	if !withMounts(t) {
		return
	}
	node := withSign(t, mount(t, t.TempDir(), "8m,nr_inodes=30"))
	r, records := start(t, node), numbered(100, 3000)
	r.add(disk.Own, records[0])
	must(t, os.RemoveAll(r.space.stock.dir)) // as on a disk that never had an inode for it
	var fillers []string
	for {
		file, err := os.CreateTemp(node, "")
		if err != nil {
			break
		}
		file.Close()
		fillers = append(fillers, file.Name())
	}
	for i := 1; i < len(records); i += 33 {
		r.reopen().add(disk.Own, records[i:i+33]...)
	}
	if r.reopen().expect(trusted); !contentOf(r, disk.Own).equal(content{1, records}) {
		t.Fatal(contentOf(r, disk.Own))
	}
	must(t, os.Remove(fillers[0]))
	must(t, r.do(disk.Own, disk.Write{Append: numbered(1, 1), DropBelow: 101}))
	if used := r.Room().Used; used > 8<<10 {
		t.Errorf("with one inode more, %d bytes are still in use", used)
	}
}

func TestReadsAndWritesGoOnWithNoDescriptorLeft(t *testing.T) {
	if !withMounts(t) { // for a process of its own
		return
	}
	r, want := healthy(t)
	r.reopen()
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 40, Max: 40}))
	var taken []*os.File
	for range 3 {
		for {
			file, err := os.Open(os.DevNull)
			if err != nil {
				break
			}
			taken = append(taken, file)
		}
		if got := r.Read("clinic", 31); !slices.Equal(got, want["clinic"].records[0]) {
			t.Fatal("a read failed:", *r.broke.Load())
		}
		const logs = 12
		for i := range logs {
			r.Commit(fmt.Sprint("log-", i), disk.Write{Append: numbered(30, 3000)})
		}
		for range logs {
			must(t, r.Settle(<-r.finished))
		}
	}
	for _, file := range taken {
		file.Close()
	}
}

func TestDamageToAFriendsLogAtRunTimeCostsOnlyItsRecords(t *testing.T) {
	t.Parallel()
	r, _ := healthy(t)
	edit(t, r.reopen().segments("clinic")[1], flip(40_000))
	if n := missing(contentOf(r, "clinic")); n == 0 || n > 12 || r.Damage() == "" || r.broke.Load() != nil {
		t.Errorf("%d records are lost: %q", n, r.Damage())
	}
	r.add("clinic", []byte("more"))
	r.reopen().expect(trusted)
}
