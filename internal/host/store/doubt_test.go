package store

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"harborline.example/voltmesh/internal/disk"
)

func TestARecordThatCannotBeSyncedIsWithheldUntilItCan(t *testing.T) {
	t.Parallel()
	synced, doubtful := []byte("synced"), []byte("in doubt")
	for _, log := range []string{disk.Own, "clinic"} {
		armed, aborted := false, false
		r := (&rig{t: t, node: newNode(t), before: func(step, path string) error {
			if aborted = aborted || armed && step == "sync"; aborted {
				return syscall.EROFS
			}
			return nil
		}}).reopen()
		r.add(disk.Own, synced)
		r.add("clinic", synced)
		armed = true
		if r.do(log, disk.Write{Append: [][]byte{doubtful}}) == nil || r.broke.Load() == nil {
			t.Fatal("the store did not break")
		}
		for range 2 { // in the same process, and in a new one
			r.reopen().expect(trusted)
			if got := contentOf(r, log); !got.equal(content{1, [][]byte{synced}}) || r.Read(log, 2) != nil {
				t.Fatalf("%s shows %v, and only one record was synced", log, got)
			}
			if got := r.Withheld(log); len(got) != 1 || string(got[0]) != string(doubtful) {
				t.Errorf("%s withholds %q", log, got)
			}
			if r.OwnInDoubt() != (log == disk.Own) {
				t.Errorf("with a record of %s withheld, OwnInDoubt is %v", log, r.OwnInDoubt())
			}
			if err := r.do(log, disk.Write{Append: numbered(1, 1)}); err == nil || r.broke.Load() != nil {
				t.Fatal("a write must fail, and not break the store:", err)
			}
		}
		armed, aborted = false, false
		if r.do(log, disk.Write{Append: numbered(1, 1)}) == nil || r.broke.Load() == nil {
			t.Fatal("a write took the place of the withheld record")
		}
		r.reopen().add(log, synced)
		if got := contentOf(r, log); !got.equal(content{1, [][]byte{synced, doubtful, synced}}) {
			t.Errorf("%s holds %v", log, got)
		}
	}
}

// lagging returns a store whose head does not know the second of its two records, as after a power cut.
func lagging(t *testing.T) *rig {
	r := start(t, newNode(t))
	r.add(disk.Own, []byte("first"))
	head := r.log(disk.Own).head()
	r.add(disk.Own, []byte("second"))
	must(t, r.heads.put(head, true))
	return r
}

func TestADiskThatTakesNoWriteShowsWhatWasSyncedPastTheHead(t *testing.T) {
	t.Parallel()
	for _, failure := range []error{syscall.EROFS, syscall.ENOSPC} {
		r := lagging(t)
		r.before = func(step, _ string) error {
			if strings.HasPrefix(step, "sync") {
				return nil
			}
			return failure
		}
		if got := r.reopen().Read(disk.Own, 2); string(got) != "second" {
			t.Errorf("%v: the record reads as %q", failure, got)
		}
	}
}

// Linux reports a page that it could not write only once, and keeps it in the cache.
func TestASyncThatSucceedsDoesNotProveAPageThatFailedBefore(t *testing.T) {
	t.Parallel()
	r := lagging(t)
	segment := r.segments(disk.Own)[0]
	r.before = func(step, path string) error {
		if step == "sync" && path == segment {
			edit(t, segment, flip(-1)) // what the disk has, once the cache is dropped
		}
		if strings.HasPrefix(step, "sync") {
			return nil
		}
		return syscall.EROFS
	}
	if got := contentOf(r.reopen(), disk.Own); !got.equal(content{1, [][]byte{[]byte("first")}}) {
		t.Error(got)
	}
}

func abortedDisk(string, string) error { return syscall.EROFS }

func TestAfterAPowerCutADiskThatCannotSyncShowsItsLastWrite(t *testing.T) {
	r := lagging(t)
	defer func(real func() string) { systemBoot = real }(systemBoot)
	if systemBoot() == "" {
		t.Skip("this system does not tell its boots apart")
	}
	systemBoot, r.before = func() string { return "the next" }, abortedDisk
	if got := r.reopen().Read(disk.Own, 2); string(got) != "second" || r.CheckWithheld(Confirmed{}) != nil {
		t.Errorf("the record reads as %q", got)
	}
}

func TestAWithheldWriteThatMayHaveBeenConfirmedIsAnError(t *testing.T) {
	t.Parallel()
	r := lagging(t)
	r.before = abortedDisk
	for _, before := range []Confirmed{r.Confirmed(), {}} { // in the same process, and in a new one
		if err := r.reopen().CheckWithheld(before); !Passing(err) {
			t.Error(err)
		}
	}
	if err := r.CheckWithheld(r.Confirmed()); err != nil {
		t.Error("with one that it has never confirmed:", err)
	}
}

// failAt fails the nth step of a kind from now on, and then whatever changes the disk, unless that is one of those spared.
func failAt(n int, kind string, spared ...string) func(step, path string) error {
	return func(step, _ string) error {
		if n > 0 && step == kind {
			if n--; n == 0 {
				return syscall.EIO
			}
		}
		if n == 0 && !slices.Contains(spared, step) {
			return syscall.EROFS
		}
		return nil
	}
}

func TestAnOpeningKnowsHowTheLastWriteOfItsProcessEnded(t *testing.T) {
	t.Parallel()
	first, last := []byte("first"), []byte("last")
	for what, c := range map[string]struct {
		fault func(step, path string) error
		shown bool
	}{
		"its sync failed, and later ones prove nothing": {failAt(1, "sync", "sync", "sync names"), false},
		"it was cut off, but only in memory":            {failAt(1, "sync", "open", "truncate"), false},
		"only the sync of its head failed":              {failAt(2, "sync"), true},
	} {
		armed := false
		r := (&rig{t: t, node: newNode(t), remembers: true, before: func(step, path string) error {
			if !armed {
				return nil
			}
			return c.fault(step, path)
		}}).reopen()
		r.add(disk.Own, first)
		if armed = true; r.do(disk.Own, disk.Write{Append: [][]byte{last}}) == nil || r.broke.Load() == nil {
			t.Fatal(what, ": the store did not break")
		}
		for range 2 {
			if r.reopen(); (r.Read(disk.Own, 2) != nil) != c.shown || r.OwnInDoubt() == c.shown || r.CheckWithheld(r.confirmed) != nil {
				t.Errorf("%s: the write reads as %q, and OwnInDoubt is %v", what, r.Read(disk.Own, 2), r.OwnInDoubt())
			}
		}
		if armed = false; r.reopen().OwnInDoubt() {
			t.Errorf("%s: the doubt outlasts the fault", what)
		}
	}
}
