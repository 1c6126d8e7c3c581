package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/internal/disk"
)

func (r *rig) sharedFiles() []string {
	paths, err := filepath.Glob(r.files.path(sharedPrefix + "*"))
	must(r.t, err)
	return paths
}

// owing returns a store in which only a shared file has the clinic's second record.
func owing(t *testing.T) *rig {
	r := &rig{t: t, node: newNode(t)}
	r.reopen().add(disk.Own, []byte("own"))
	r.add("clinic", []byte("first"))
	r.busy = true
	r.add("clinic", []byte("second"))
	if segment, _ := os.ReadFile(r.segments("clinic")[0]); bytes.Contains(segment, []byte("second")) || len(r.sharedFiles()) != 1 {
		t.Fatal("the write was not shared")
	}
	return r
}

func (r *rig) expectSecond() {
	r.t.Helper()
	if r.expect(trusted); string(r.Read("clinic", 2)) != "second" || r.Damage() != "" {
		r.t.Fatal(contentOf(r, "clinic"), r.Damage())
	}
}

// onACard returns a store whose syncs take a second each, one at a time. Its logs and its shared file are begun.
func onACard(t *testing.T, friends int) (r *rig, logs []string) {
	var slow atomic.Bool
	card := make(chan bool, 1)
	r = (&rig{t: t, node: newNode(t), before: func(step, _ string) error {
		if strings.HasPrefix(step, "sync") && slow.Load() {
			card <- true
			time.Sleep(time.Second)
			<-card
		}
		return nil
	}}).reopen()
	logs = []string{disk.Own}
	for i := range friends {
		logs = append(logs, fmt.Sprint("friend-", i))
	}
	for _, log := range logs {
		r.add(log, numbered(1, 100)...)
	}
	r.busy = true
	r.add(logs[1], numbered(1, 100)...)
	slow.Store(true)
	return r, logs
}

func TestAllThatWaitsForASlowDiskSharesItsSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, logs := onACard(t, 30)
		began := time.Now()
		for _, log := range logs {
			r.Commit(log, disk.Write{Append: numbered(2, 300)})
			synctest.Wait()
		}
		for range logs {
			must(t, r.Settle(<-r.finished))
		}
		// The own records, the first friend's, and their heads. Then all other friends' records, and their heads.
		if took := time.Since(began); took != 5*time.Second {
			t.Errorf("%d writes took %v", len(logs), took)
		}
	})
}

func TestAWriteThatFollowsAnothersEndIsInTheNextCommitUnlessTheNodeDawdles(t *testing.T) {
	for pause, want := range map[time.Duration]time.Duration{100 * time.Millisecond: 2 * time.Second, time.Minute: 2251 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			r, logs := onACard(t, 2)
			write, ended, heard := disk.Write{Append: numbered(1, 100)}, make(chan string, 2), make(chan bool)
			r.events.Finished = func(log string) { ended <- log; <-heard }
			defer close(heard)
			r.Commit(logs[1], write)
			time.Sleep(1500 * time.Millisecond)
			r.Commit(logs[2], write)
			must(t, r.Settle(<-ended))
			began, writes := time.Now(), 1
			if pause < time.Second {
				time.Sleep(pause)
				r.Commit(logs[1], write)
				heard <- true
				began, writes = time.Now(), 2
			}
			for range writes {
				must(t, r.Settle(<-ended))
			}
			if took := time.Since(began); took != want {
				t.Errorf("with a pause of %v, they took %v", pause, took)
			}
		})
	}
}

func TestLogsThatAreWrittenAllAtOnceReadAsWritten(t *testing.T) {
	t.Parallel()
	r := (&rig{t: t, node: newNode(t), segment: 64 << 10}).reopen()
	random, want := rand.New(rand.NewPCG(1, 2)), new(disk.Memory)
	write := func(log string) {
		w := anyWrite(random, r, log)
		for i, record := range w.Append {
			w.Append[i] = record[:1+(len(record)-1)%900]
		}
		if w.Erase && random.IntN(20) > 0 {
			w = disk.Write{Append: numbered(1, 9)}
		}
		want.Commit(log, w)
		r.Commit(log, w)
	}
	logs := append([]string{"a", "b", "c", "d"}, logNames...)
	for _, log := range logs {
		write(log)
	}
	for left := 1500; left > -len(logs); left-- {
		log := <-r.finished
		must(t, r.Settle(log))
		want.Complete(log)
		other := logs[random.IntN(len(logs))]
		if first, next := want.Span(other); first < next && !bytes.Equal(r.Read(other, next-1), want.Read(other, next-1)) {
			t.Fatal(other, "has another last record", r.Damage())
		}
		if left > 0 {
			write(log)
		}
	}
	same(t, r, want)
	if r.space.tidying.Wait(); len(r.sharedFiles()) > 1 {
		t.Error("shared files pile up:", r.sharedFiles())
	}
	r.reopen().expect(trusted)
	if same(t, r, want); r.sharedFiles() != nil || r.Damage() != "" {
		t.Error(r.sharedFiles(), r.Damage())
	}
}

func TestAStoreThatCannotBeWrittenShowsWhatASharedFileHas(t *testing.T) {
	t.Parallel()
	r := owing(t)
	r.before = func(string, string) error { return syscall.EROFS }
	r.reopen().expectSecond()
	r.before = nil
	r.reopen().expectSecond()
	r.reopen().expectSecond()
}

func TestTheLossOfASharedFileIsNoticed(t *testing.T) {
	t.Parallel()
	for _, harm := range []func(path string){func(path string) { os.Remove(path) }, func(path string) { edit(t, path, flip(-1)) }} {
		r := owing(t)
		harm(r.sharedFiles()[0])
		if r.reopen().expect(trusted); r.Read("clinic", 2) != nil || r.Damage() == "" {
			t.Error(contentOf(r, "clinic"), r.Damage())
		}
	}
}

func TestAReadErrorThatPassesLosesNothingThatASharedFileHas(t *testing.T) {
	for _, unreadable := range [][]string{{sharedPrefix}, {"clinic."}, {sharedPrefix, "clinic."}} {
		synctest.Test(t, func(t *testing.T) {
			r := owing(t)
			var mended atomic.Bool
			fails := func(path string) error {
				if !mended.Load() && slices.ContainsFunc(unreadable, func(prefix string) bool {
					return path == r.files.path(prefix+"0.000000000001") || prefix == sharedPrefix && strings.Contains(path, prefix)
				}) {
					return syscall.EIO
				}
				return nil
			}
			r.reading = func(path string, _ int64, _ int) (int, error) { return 0, fails(path) }
			if len(unreadable) == 1 && unreadable[0] != sharedPrefix {
				r.before = func(_, path string) error { return fails(path) }
			}
			if r.reopen(); r.Read("clinic", 2) != nil || r.Damage() == "" {
				t.Fatal(unreadable, contentOf(r, "clinic"), r.Damage())
			}
			// A keeper drops what is damaged, and the node may start again meanwhile.
			must(t, r.do("clinic", disk.Write{Append: [][]byte{[]byte("third")}, DropBelow: 3}))
			r.reopen()
			mended.Store(true)
			if time.Sleep(lastLook); r.broke.Load() == nil {
				t.Fatal(unreadable, "is not tried again")
			}
			got := contentOf(r.reopen(), "clinic")
			if !slices.ContainsFunc(got.records, func(b []byte) bool { return string(b) == "second" }) || r.sharedFiles() != nil {
				t.Errorf("after an error from %v the log has %q, and %v is left", unreadable, got.records, r.sharedFiles())
			}
		})
	}
}

func TestAReadOnlyDiskProvesWhatASharedFileHasPastTheHead(t *testing.T) {
	t.Parallel()
	r := owing(t)
	must(t, r.do("clinic", disk.Write{Append: [][]byte{[]byte("third")}, Hint: true}))
	must(t, r.heads.put(head{name: "clinic", first: 1, next: 3}, true)) // as after a kill between the syncs
	r.before = func(step, _ string) error {
		if !strings.HasPrefix(step, "sync") {
			return syscall.EROFS
		}
		return nil
	}
	if err := r.reopen().CheckWithheld(Confirmed{}); err != nil || string(r.Read("clinic", 3)) != "third" {
		t.Error(err, contentOf(r, "clinic"))
	}
}

func TestASharedFileThatHangsDoesNotStopTheOwnLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mended := owing(t), make(chan bool)
		r.files.before = func(step, path string) error {
			if step == "sync" && strings.Contains(path, sharedPrefix) {
				<-mended
			}
			return nil
		}
		defer close(mended)
		for _, log := range []string{disk.Own, "clinic"} {
			r.Commit(log, disk.Write{Append: numbered(1, 10)})
		}
		must(t, r.Settle(<-r.finished))
		synctest.Wait()
		r.add(disk.Own, []byte("more"))
	})
}

func TestArrearsOfASegmentOnADeadSectorGoIntoACopy(t *testing.T) {
	t.Parallel()
	r := owing(t)
	dead, err := os.Stat(r.segments("clinic")[0])
	must(t, err)
	r.before = func(step, path string) error {
		if info, err := os.Stat(path); err == nil && step == "write" && os.SameFile(info, dead) {
			return syscall.EIO
		}
		return nil
	}
	r.reopen().add("clinic", []byte("third"))
	r.reopen().expectSecond()
}

func TestAWriteThatTheSharedFileRefusesHasASyncOfItsOwn(t *testing.T) {
	t.Parallel()
	r := owing(t)
	r.files.before = func(step, path string) error {
		if step == "write" && strings.Contains(path, sharedPrefix) {
			return syscall.EIO
		}
		return nil
	}
	r.add("clinic", []byte("third"))
	if r.reopen().expectSecond(); string(r.Read("clinic", 3)) != "third" {
		t.Error(contentOf(r, "clinic"))
	}
}

func TestNoSharedFileHasTheOwnLogOrOneThatIsErased(t *testing.T) {
	t.Parallel()
	r := owing(t)
	r.add(disk.Own, []byte("plain text"))
	if file, _ := os.ReadFile(r.sharedFiles()[0]); bytes.Contains(file, []byte("plain text")) {
		t.Error("it has the own log's record")
	}
	if must(t, r.do("clinic", disk.Write{Erase: true})); r.sharedFiles() != nil {
		t.Error("it has outlived an erasure")
	}
}

func TestNoRecordIsReplacedWhileASharedFileCouldBringItBack(t *testing.T) {
	t.Parallel()
	r := owing(t)
	r.files.before = func(step, path string) error {
		if step == "remove" && strings.Contains(path, sharedPrefix) {
			return syscall.EIO
		}
		return nil
	}
	if r.do("clinic", disk.Write{Replace: map[uint64][]byte{2: []byte("erased")}}) == nil {
		t.Error("it has succeeded")
	}
}

func FuzzEntry(f *testing.F) {
	f.Add(entry{segment: segmentName("clinic", 0, 1), patch: patch{700, []byte("bytes")}}.encode())
	f.Fuzz(func(t *testing.T, record []byte) {
		if e, ok := decodeEntry(record); ok {
			overlay(make([]byte, 1000), 100, []patch{e.patch})
			if again, _ := decodeEntry(e.encode()); again.at != e.at || !bytes.Equal(again.bytes, e.bytes) || filepath.Base(e.segment) != again.segment {
				t.Fatal(e, again)
			}
		}
	})
}
