package store

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
)

func init() { sectorPatience = 16 * time.Millisecond }

func TestAReadErrorThatPassesCostsNoRecord(t *testing.T) {
	for name, c := range map[string]struct {
		files  string
		reads  int // that fail
		writes error
	}{
		"one read":                       {disk.Own, 1, nil},
		"one read of a friend's log":     {"clinic.", 1, nil},
		"one read of the heads":          {headsFile, 1, nil},
		"one opening of the heads":       {headsFile, 1, nil},
		"all reads, for long":            {DirName, 1 << 30, nil},
		"some reads and all writes":      {disk.Own, 1 << 30, syscall.EIO},
		"some reads of a read-only disk": {disk.Own, 1 << 30, syscall.EROFS},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, want := healthy(t)
			r.Close()
			faults := hooks{before: func(string, string) error { return c.writes }}
			faults.reading = func(path string, _ int64, n int) (int, error) {
				if (n == 0) != strings.Contains(name, "opening") || c.reads == 0 || !strings.Contains(strings.TrimPrefix(path, r.node), c.files) {
					return n, nil
				}
				c.reads--
				return 0, syscall.EIO
			}
			s, err := open(r.node, r.owner, Events{Broken: func(error) {}}, true, Confirmed{}, faults)
			if c.reads, c.writes = 0, nil; err == nil {
				s.write(s.log(disk.Own), disk.Write{Append: numbered(1, 1), DropBelow: 1 << 30}, new(seat))
				s.Close()
			} else if !Passing(err) {
				t.Error(err)
			}
			r.reopen().expect(trusted)
			for log, records := range want {
				if got := contentOf(r, log); !got.equal(records) {
					t.Errorf("%s has %v", log, got)
				}
			}
		})
	}
}

func TestAReadErrorInAFriendsLogIsLeftToTheNextOpening(t *testing.T) {
	t.Parallel()
	r, _ := healthy(t)
	var failure error
	r.reading = func(_ string, _ int64, n int) (int, error) {
		if n > 0 && failure != nil {
			return 0, failure
		}
		return n, nil
	}
	first, _ := r.reopen().Span("clinic")
	if failure = syscall.EIO; r.Read("clinic", first) != nil || r.broke.Load() == nil {
		t.Error("the record counts as lost")
	}
}

// withBadBlocks opens a store that cannot read the first two blocks of a log, drops that segment, and returns the records that it lacked.
func withBadBlocks(t *testing.T, log string) (r *rig, bad string, blocks *atomic.Int64, lacked [][]byte) {
	r, want := healthy(t)
	bad, blocks = r.segments(log)[0], new(atomic.Int64)
	blocks.Store(2)
	r.reading = func(path string, offset int64, n int) (int, error) {
		if path == bad && n > 0 && offset < blocks.Load()*blockSize {
			return 0, syscall.EIO
		}
		return n, nil
	}
	for i, record := range contentOf(r.reopen(), log).records {
		if record == nil {
			lacked = append(lacked, want[log].records[i])
		}
	}
	must(t, r.do(log, disk.Write{Append: numbered(1, 1), DropBelow: 1 << 30})) // as after the catch-up
	return r, bad, blocks, lacked
}

func TestRecordsThatCanBeReadAgainMuchLaterAreAppendedOnce(t *testing.T) {
	t.Parallel()
	for _, log := range logNames[:2] {
		r, bad, blocks, lacked := withBadBlocks(t, log)
		must(t, r.do(log, disk.Write{Replace: map[uint64][]byte{}}))
		if image, _ := os.ReadFile(bad); len(lacked) == 0 || bytes.Contains(image, numbered(54, 3000)[53]) {
			t.Error("an erasure has left a dropped record that it could read")
		}
		var counts []int
		for _, n := range []int64{2, 1, 1, 0, 0} {
			blocks.Store(n)
			counts = append(counts, len(contentOf(r.reopen(), log).records))
		}
		late := contentOf(r, log).records[1:]
		slices.SortFunc(late, bytes.Compare)
		notes, _ := filepath.Glob(r.files.path("unread*"))
		if !slices.EqualFunc(late, lacked, bytes.Equal) || len(slices.Compact(counts)) != 3 || exists(bad) || notes != nil {
			t.Errorf("%s has %v records of %d, and the notes %v", log, counts, len(lacked), notes)
		}
	}
}

func TestAnUnreadSegmentIsKeptWithNoInodeForItsNote(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ links, inodeIsFreed bool }{{}, {links: true}, {inodeIsFreed: true}} {
		for _, log := range logNames[:2] {
			r, want := healthy(t)
			bad := r.segments(log)[0]
			var hasInode, readable atomic.Bool
			r.before = func(step, path string) error {
				if strings.Contains(path, "unread+") && step != "remove" && !hasInode.Load() && (step != "link" || !c.links) {
					return syscall.ENOSPC
				}
				return nil
			}
			r.reading = func(path string, _ int64, n int) (int, error) {
				if path == bad && n > 0 && !readable.Load() {
					return 0, syscall.EIO
				}
				return n, nil
			}
			must(t, r.reopen().do(log, disk.Write{Append: numbered(1, 1), DropBelow: 1 << 30}))
			hasInode.Store(c.inodeIsFreed)
			r.add(log, numbered(1, 1)...)
			if first, next := r.Span(log); (next-first == 2) != (c.links || c.inodeIsFreed) {
				t.Errorf("with %+v, %s has %d records", c, log, next-first)
			}
			r.reopen().Close()
			readable.Store(true)
			if !slices.ContainsFunc(contentOf(r.reopen(), log).records, func(record []byte) bool { return bytes.Equal(record, want[log].records[0]) }) {
				t.Errorf("with %+v, %s has lost its first record", c, log)
			}
		}
	}
}

func TestAStoreBreaksOnceItCanReadMore(t *testing.T) {
	t.Parallel()
	r, _, blocks, _ := withBadBlocks(t, disk.Own)
	blocks.Store(1)
	if r.watching.Wait(); r.broke.Load() == nil {
		t.Error("it is still open")
	}
}

func TestAnErasedLogLeavesNoUnreadSegment(t *testing.T) {
	t.Parallel()
	r, bad, blocks, _ := withBadBlocks(t, "clinic")
	must(t, r.do("clinic", disk.Write{Erase: true}))
	if blocks.Store(0); exists(bad) || slices.Contains(r.reopen().Logs(), "clinic") || len(r.unread) > 0 {
		t.Error("some of it is left")
	}
}

func TestAFailedStepLosesNoRecordThatCanBeReadAgain(t *testing.T) {
	t.Parallel()
	r, _, blocks, lacked := withBadBlocks(t, disk.Own)
	r.Close()
	blocks.Store(0)
	for allowed, done := int64(0), false; !done; allowed++ {
		var steps atomic.Int64
		s, err := open(r.node, r.owner, Events{Broken: func(error) {}}, true, Confirmed{}, hooks{before: func(string, string) error {
			if steps.Add(1) > allowed {
				return syscall.EIO
			}
			return nil
		}})
		if err == nil {
			s.Close()
		} else if !Passing(err) {
			t.Fatal(err)
		}
		done = steps.Load() <= allowed
	}
	got := contentOf(r.reopen(), disk.Own).records
	if !slices.EqualFunc(got[max(0, len(got)-len(lacked)):], lacked, bytes.Equal) {
		t.Errorf("%d records of %d", len(got)-1, len(lacked))
	}
}

func TestOneDeadFileClosesNoStore(t *testing.T) {
	t.Parallel()
	for log, origin := range map[string]cause{"clinic": trusted, disk.Own: damaged} {
		r, _ := healthy(t)
		dead := slices.Max(r.segments(log))
		r.before = func(step, path string) error {
			if path == dead && step != "open" {
				return syscall.EIO
			}
			return nil
		}
		r.reading = func(path string, _ int64, n int) (int, error) {
			if path == dead && n > 0 {
				return 0, syscall.EIO
			}
			return n, nil
		}
		r.reopen().expect(origin)
		r.add(log, numbered(1, 1)...)
	}
}
