package store

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/knownissue"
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
			s, err := open(r.node, r.owner, Events{Broken: func(error) {}}, true, faults)
			if c.reads, c.writes = 0, nil; err == nil {
				s.write(s.log(disk.Own), disk.Write{Append: numbered(1, 1), DropBelow: 1 << 30})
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

func TestASegmentThatCanBeReadAgainMuchLaterIsKept(t *testing.T) {
	knownissue.Expect(t, "A long read error in one place can lose mail that has no copy")
	r, _ := healthy(t)
	bad := r.segments(disk.Own)[0]
	r.reading = func(path string, _ int64, n int) (int, error) {
		if path == bad {
			return 0, syscall.EIO
		}
		return n, nil
	}
	_, next := r.reopen().Span(disk.Own)
	must(t, r.do(disk.Own, disk.Write{Append: numbered(1, 1), DropBelow: next})) // as after the catch-up
	r.reading = nil
	if r.reopen(); !exists(bad) {
		t.Error("the segment is gone")
	}
}
