package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/syndtr/goleveldb/leveldb/journal"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

// healthy returns a closed store whose logs each have several segments, and have lost their front.
func healthy(t testing.TB) (*rig, map[string]content) {
	r, want := (&rig{t: t, node: newNode(t), segment: 84 << 10}).reopen(), map[string]content{}
	for _, log := range logNames {
		records := numbered(100, 3000)
		r.add(log, records[:99]...)
		must(t, r.do(log, disk.Write{Append: records[99:], DropBelow: 31}))
		want[log] = content{31, records[30:]}
	}
	r.Close()
	return r, want
}

// staysUntilOwnWrite checks that only a write to the own log ends an origin.
func staysUntilOwnWrite(r *rig, origin cause) {
	r.t.Helper()
	r.reopen().expect(origin)
	r.reopen().expect(origin)
	r.add("clinic", []byte("a friend's"))
	must(r.t, r.do(disk.Own, disk.Write{}))
	r.reopen().expect(origin)
	r.add(disk.Own, []byte("own"))
	r.reopen().expect(trusted)
	if _, next := r.Span(disk.Own); r.Damage() != "" || string(r.Read(disk.Own, next-1)) != "own" {
		r.t.Error(r.Damage(), contentOf(r, disk.Own))
	}
}

func TestDamageIsNoticedInEveryLog(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		most  int // records that it may cost
		spoil func(paths []string)
	}{
		"a bit in the last record": {1, func(p []string) { edit(t, p[2], flip(-1)) }},
		"a bit in the middle":      {12, func(p []string) { edit(t, p[1], flip(40_000)) }},
		"a bit in a length":        {12, func(p []string) { edit(t, p[1], flip(5)) }},
		"a zeroed end":             {2, func(p []string) { edit(t, p[2], unpadded(func(b []byte) []byte { clear(b[len(b)-4096:]); return b })) }},
		"a cut end":                {1, func(p []string) { edit(t, p[2], unpadded(func(b []byte) []byte { return b[:len(b)-1] })) }},
		"no first file":            {28, func(p []string) { os.Remove(p[0]) }},
		"no middle file":           {28, func(p []string) { os.Remove(p[1]) }},
		"no last file":             {28, func(p []string) { os.Remove(p[2]) }},
		"no log":                   {70, func(p []string) { os.Remove(p[0]); os.Remove(p[1]); os.Remove(p[2]) }},
		"another log's file": {28, func(p []string) {
			os.Rename(filepath.Join(filepath.Dir(p[1]), "ferry-2"+p[1][len(p[1])-len(".0.000000000001"):]), p[1])
		}},
	} {
		for _, spoiled := range logNames[:2] {
			r, want := healthy(t)
			c.spoil(r.segments(spoiled))
			r.reopen()
			got, missing := contentOf(r, spoiled), 0
			if got.String() != want[spoiled].String() {
				t.Fatalf("%s: %s holds %v", name, spoiled, got)
			}
			for i, record := range got.records {
				if record == nil {
					missing++
				} else if !bytes.Equal(record, want[spoiled].records[i]) {
					t.Fatalf("%s: record %d of %s has changed", name, i, spoiled)
				}
			}
			if missing == 0 || missing > c.most || r.Damage() == "" || r.broke.Load() != nil {
				t.Errorf("%s: %s lost %d records: %q", name, spoiled, missing, r.Damage())
			}
			origin := trusted // a friend's copy can be had again, and its keeper sees the hole
			if spoiled == disk.Own {
				origin = damaged
			}
			staysUntilOwnWrite(r, origin)

			// A known loss excuses no other, even after some of it has been dropped.
			must(t, r.do(spoiled, disk.Write{Append: numbered(1, 10), DropBelow: 90}))
			r.reopen().expect(trusted)
			paths := r.segments(spoiled)
			edit(t, paths[len(paths)-1], flip(-1))
			if r.reopen().expect(origin); r.Damage() == "" {
				t.Errorf("%s: a second loss in %s is not reported", name, spoiled)
			}
		}
	}
}

func TestDamagedHeadsCostNoRecord(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, spoil := range []func([]byte) []byte{
		func(b []byte) []byte { b[7] ^= 1; return b },
		func(b []byte) []byte { b[slotSize+20] ^= 1; return b },
		func(b []byte) []byte { return make([]byte, len(b)) },
		func(b []byte) []byte { return b[:2*slotSize] },
		nil,
	} {
		r, want := healthy(t)
		must(t, os.Remove(filepath.Join(r.node, MarkFile)))
		if spoil != nil {
			edit(t, r.files.path(headsFile), spoil)
		} else {
			must(t, os.Remove(r.files.path(headsFile)))
		}
		r.reopen()
		for log, want := range want {
			if got := contentOf(r, log); !want.equal(content{want.first, got.records[want.first-got.first:]}) {
				t.Errorf("%s holds %v", log, got)
			}
		}
		staysUntilOwnWrite(r, damaged)
	}
}

// After a power cut the head may be old. A later write still shows that an earlier one was whole.
func TestAnOldHeadDoesNotMakeDamageATornWrite(t *testing.T) {
	t.Parallel()
	for writes, origin := range map[int]cause{1: trusted, 2: damaged} {
		r := start(t, newNode(t))
		r.add(disk.Own, []byte("first"))
		oldHeads, err := files{}.readHeads(r.files.path(headsFile))
		must(t, err)
		for range writes {
			r.add(disk.Own, numbered(4/writes, 20_000)...)
		}
		for _, path := range []string{r.files.path(headsFile), filepath.Join(r.node, MarkFile)} {
			edit(t, path, func([]byte) []byte { return oldHeads })
		}
		edit(t, r.segments(disk.Own)[0], func(b []byte) []byte { clear(b[512:1024]); return b })
		r.reopen().expect(origin)
		if origin == damaged {
			continue
		}
		// What followed the tear must not stand in for later records that are lost.
		r.add(disk.Own, numbered(4, 5)...)
		edit(t, r.segments(disk.Own)[0], func(b []byte) []byte { clear(b[30:200]); return b })
		if got := contentOf(r.reopen(), disk.Own); !got.equal(content{1, [][]byte{[]byte("first"), nil, nil, nil, nil}}) {
			t.Error("a record of the torn write came back")
		}
	}
}

func TestDamageAtRunTimeBreaksTheStore(t *testing.T) {
	t.Parallel()
	write := func(r *rig) { r.do(disk.Own, disk.Write{Append: numbered(1, 1)}) }
	for name, spoil := range map[string]func(r *rig, path string){
		"a flipped bit": func(r *rig, path string) {
			edit(t, path, flip(-1))
			if r.Read(disk.Own, 2) != nil {
				t.Error("a damaged record was read")
			}
		},
		"a file that is cut": func(r *rig, path string) { os.Truncate(path, 50); write(r) },
		"no file to read":    func(r *rig, path string) { os.Remove(path); r.Read(disk.Own, 1) },
		"no file to write":   func(r *rig, path string) { os.Remove(path); write(r) },
		"no heads":           func(r *rig, _ string) { os.Remove(r.files.path(headsFile)); write(r) },
	} {
		r := start(t, newNode(t))
		r.add(disk.Own, numbered(2, 40_000)...)
		spoil(r, r.segments(disk.Own)[0])
		if r.broke.Load() == nil || r.do("clinic", disk.Write{Append: numbered(1, 1)}) == nil {
			t.Errorf("the store works on with %s", name)
		}
		r.reopen().expect(damaged)
	}
}

func TestANodeIsNewOnlyOnce(t *testing.T) {
	t.Parallel()
	node := filepath.Join(t.TempDir(), "node")
	_, err := folder.Init(node, "clinic", "", "")
	must(t, err)
	backup, err := folder.NewBackup(node)
	must(t, err)
	r := &rig{t: t, node: node}
	staysUntilOwnWrite(r, neverRun)

	wipe := func() {
		r.Close()
		must(t, os.RemoveAll(filepath.Join(node, folder.DataDir)))
		must(t, os.Remove(filepath.Join(node, MarkFile)))
	}
	wipe()
	staysUntilOwnWrite(r, empty)

	wipe()
	must(t, os.Remove(filepath.Join(node, folder.SettingsFile)))
	_, err = folder.Init(node, "clinic", "", "") // with the old key
	must(t, err)
	r.reopen().expect(restored)

	// An init that was cut short has left only the sign.
	for _, dir := range []string{t.TempDir(), newNode(t)} {
		must(t, backup.Restore(dir))
		start(t, dir).expect(restored)
	}
}

func TestAnErasedOwnLogIsSuspect(t *testing.T) {
	t.Parallel()
	r, _ := healthy(t)
	must(t, r.reopen().do(disk.Own, disk.Write{Erase: true}))
	staysUntilOwnWrite(r, empty)
}

// putBack copies data/, lets the node make one write, and puts the copy back.
func putBack(t *testing.T, log string, w disk.Write, inPlace bool) *rig {
	r, _ := healthy(t)
	data, snapshot := filepath.Join(r.node, folder.DataDir), t.TempDir()
	must(t, os.CopyFS(snapshot, os.DirFS(data)))
	must(t, r.reopen().do(log, w))
	r.Close()
	heads := filepath.Join(r.node, "heads")
	if inPlace {
		must(t, os.Rename(r.files.path(headsFile), heads))
	}
	time.Sleep(20 * time.Millisecond) // a file's time of birth moves in ticks of up to 10 ms
	must(t, os.RemoveAll(data))
	must(t, os.CopyFS(data, os.DirFS(snapshot)))
	if inPlace {
		edit(t, heads, func([]byte) []byte { b, _ := files{}.readHeads(r.files.path(headsFile)); return b })
		must(t, os.Rename(heads, r.files.path(headsFile)))
	}
	return r
}

func TestAnOldCopyIsNoticed(t *testing.T) {
	long.Test(t)
	t.Parallel()
	one := disk.Write{Append: numbered(1, 1)}
	t.Run("by the mark", func(t *testing.T) {
		staysUntilOwnWrite(putBack(t, disk.Own, one, true), old)
		staysUntilOwnWrite(putBack(t, "new-friend", one, true), old)
		staysUntilOwnWrite(putBack(t, "clinic", disk.Write{Erase: true}, true), old)
	})
	t.Run("by the file", func(t *testing.T) {
		r := putBack(t, disk.Own, one, false)
		if identify(r.files.path(headsFile)).born == 0 {
			t.Skip("this file system does not keep a file's time of birth")
		}
		must(t, os.Remove(filepath.Join(r.node, MarkFile)))
		staysUntilOwnWrite(r, copied)
	})
	t.Run("unless it was adopted", func(t *testing.T) {
		r := putBack(t, disk.Own, one, false)
		must(t, Adopt(r.node))
		r.reopen().expect(trusted)
	})
}

func TestAMovedFolderIsTrusted(t *testing.T) {
	t.Parallel()
	r, _ := healthy(t)
	moved := filepath.Join(t.TempDir(), "moved")
	must(t, os.Rename(r.node, moved))
	start(t, moved).expect(trusted)
}

// FuzzDamage writes any bytes over any part of a store. A record is then as it was or absent, and absent only if the
// store says so.
func FuzzDamage(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 4))
	for range 12 {
		f.Add(uint8(random.Uint64()), random.Uint32(), noise(random, 1+random.IntN(600)), random.IntN(3) == 0)
	}
	f.Fuzz(func(t *testing.T, which uint8, at uint32, junk []byte, cut bool) {
		r, want := healthy(t)
		paths := append(r.segments("*"), r.files.path(headsFile))
		edit(t, paths[int(which)%len(paths)], func(b []byte) []byte {
			at := int(at % uint32(len(b)))
			if cut {
				return append(b[:at], junk...)
			}
			copy(b[at:], junk)
			return b
		})
		r.reopen()
		for log, want := range want {
			for i, record := range want.records {
				got := r.Read(log, want.first+uint64(i))
				if !bytes.Equal(got, record) && (got != nil || r.Damage() == "" || log == disk.Own && r.Origin().Suspect == "") {
					t.Fatalf("record %d of %s has changed, and the origin is %+v", i, log, r.Origin())
				}
			}
			r.add(log, []byte("more"))
		}
		r.reopen().expect(trusted)
	})
}

// FuzzSegment gives the survey records whose checksums hold, and whose labels may say anything.
func FuzzSegment(f *testing.F) {
	f.Add([]byte{1, 0, 1, 'a', 0xff, 2, 1, 1, 'b', 0xff, 9, 3, 1, 'c'})
	f.Add([]byte{3, 2, 1, 'a', 0xff, 2, 0, 2, 'b', 0xff, 0x80, 0x80, 0x80, 0x80, 0x80, 1, 0, 1, 'c'})
	f.Add([]byte{3, 2, 1, 'a', 'a', 0xff, 2, 0, 1, 'b', 0xff, 9, 0, 1, 'c'})
	f.Fuzz(func(t *testing.T, labels []byte) {
		r := start(t, newNode(t))
		seg := segment{name: segmentName("clinic", 0, 1)}
		var file bytes.Buffer
		w := journal.NewWriter(&file)
		for record := range bytes.SplitSeq(labels, []byte{0xff}) {
			chunks, _ := w.Next()
			chunks.Write(append(binary.BigEndian.AppendUint32(nil, seg.tag()), record...))
		}
		must(t, w.Close())
		must(t, os.WriteFile(r.files.path(seg.name), file.Bytes(), 0o600))
		readAll := func() (next uint64) {
			first, next := r.reopen().Span("clinic")
			for i := range min(next-first, 300) {
				r.Read("clinic", first+i)
				r.Read("clinic", next-1-i)
			}
			return next
		}
		next := readAll()
		if r.broke.Load() != nil { // no write leaves such labels, so one more boot is allowed
			next = readAll()
			if r.Damage() == "" || r.broke.Load() != nil {
				t.Fatal("the second start found no damage, or broke too")
			}
		}
		r.add("clinic", []byte("more"))
		if string(r.reopen().Read("clinic", next)) != "more" {
			t.Error("an append was lost")
		}
	})
}

func TestALossThatHasPassedExcusesNoOther(t *testing.T) {
	t.Parallel()
	r, _ := healthy(t)
	paths := r.segments(disk.Own)
	r.reading = func(path string, _ int64, _ int) (int, error) {
		if path == paths[1] {
			return 0, syscall.EIO
		}
		return 0, nil
	}
	staysUntilOwnWrite(r.reopen(), damaged)
	r.reading = nil
	edit(t, paths[0], flip(-1))
	r.reopen().expect(damaged)
}

func TestARestoreEndsTheTrustInAStore(t *testing.T) {
	t.Parallel()
	r, _ := healthy(t)
	must(t, os.WriteFile(filepath.Join(r.node, folder.RestoredFile), nil, 0o600))
	staysUntilOwnWrite(r.reopen(), restored)
}

func TestARestoreWithNoDataIsRememberedUntilTheLogIsWritten(t *testing.T) {
	t.Parallel()
	r, _ := healthy(t)
	must(t, os.RemoveAll(filepath.Join(r.node, folder.DataDir)))
	must(t, os.WriteFile(filepath.Join(r.node, folder.RestoredFile), nil, 0o600))
	staysUntilOwnWrite(r.reopen(), restored)
}

// badInode makes every call fail on a path, and on what lies below it.
func (r *rig) badInode(bad string) {
	fault := func(path string) error {
		if path == bad || strings.HasPrefix(path, bad+"/") {
			return errCorrupt
		}
		return nil
	}
	r.before = func(_, path string) error { return fault(path) }
	r.reading = func(path string, _ int64, _ int) (int, error) { return 0, fault(path) }
}

func TestABadInodeOfTheHeadsCostsOnlyACatchUp(t *testing.T) {
	t.Parallel()
	r, want := healthy(t)
	r.badInode(r.files.headsPath())
	staysUntilOwnWrite(r.reopen(), damaged)
	r.before, r.reading = nil, nil // it was only a passing error after all
	r.reopen().expect(trusted)
	if got, want := contentOf(r, "ferry-2"), want["ferry-2"]; !want.equal(content{want.first, got.records[want.first-got.first:]}) {
		t.Error(got)
	}
}

func TestABadInodeOfTheStoresFolderCostsOnlyACatchUp(t *testing.T) {
	r, _ := healthy(t)
	r.badInode(r.files.dir)
	staysUntilOwnWrite(r.reopen(), empty)
	r.before, r.reading = nil, nil // fsck has mended it
	if r.reopen().expect(trusted); filepath.Base(r.files.dir) == DirName {
		t.Error("it has gone back to the old folder")
	}
}

func TestABadInodeOfAFolderWithTheOnlyCopyWaitsForFsck(t *testing.T) {
	r, _ := healthy(t)
	must(t, folder.NoteMount(r.node, true))
	r.badInode(r.files.dir)
	if err := r.reopen().do(disk.Own, disk.Write{Append: numbered(1, 10)}); err == nil || !strings.Contains(err.Error(), "fsck") {
		t.Fatal(err)
	}
	r.before, r.reading = nil, nil
	r.reopen().expect(trusted)
}

func TestAStoreThatWasOutOfSightIsOldOnlyOnceTheNodeHasDoneWithoutIt(t *testing.T) {
	t.Parallel()
	for provisional, want := range map[bool]cause{true: trusted, false: old} {
		r, _ := healthy(t)
		data, sign := filepath.Join(r.node, folder.DataDir), filepath.Join(r.node, folder.MountedFile)
		must(t, errors.Join(r.Close(), os.Rename(data, data+".disk"), os.WriteFile(sign, nil, 0o600)))
		for range 2 {
			must(t, r.reopen().do(disk.Own, disk.Write{Append: numbered(1, 10), Provisional: true}))
		}
		must(t, r.do(disk.Own, disk.Write{Append: numbered(1, 10), Provisional: provisional}))
		if !provisional {
			r.reopen().expect(trusted)
		}
		must(t, errors.Join(r.Close(), os.RemoveAll(data), os.Rename(data+".disk", data), os.Remove(sign)))
		r.reopen().expect(want)
	}
}

func TestAStandInIsResumedOnlyInTheSameAbsenceOfTheDisk(t *testing.T) {
	t.Parallel()
	r, _ := healthy(t)
	data, sign := filepath.Join(r.node, folder.DataDir), filepath.Join(r.node, folder.MountedFile)
	swap := func(away, back string) {
		must(t, errors.Join(r.Close(), os.Rename(data, data+away), os.MkdirAll(data+back, 0o700), os.Rename(data+back, data)))
	}
	opens := func(when string, resumed bool) {
		t.Helper()
		if origin := r.reopen().Origin(); origin.Suspect == "" || origin.Resumed != resumed {
			t.Fatalf("%s: %+v", when, origin)
		}
	}
	write := func() { must(t, r.do(disk.Own, disk.Write{Append: numbered(1, 10), Provisional: true})) }
	must(t, os.WriteFile(sign, nil, 0o600))
	swap(".disk", ".stand-in")
	opens("at first", false)
	write()
	opens("after a restart", true)
	write()
	swap(".stand-in", ".disk")
	r.reopen().add(disk.Own, []byte("the disk is back"))
	swap(".disk", ".stand-in")
	opens("in the next absence", false)
	opens("before it has been written in that", false)
	write()
	must(t, os.Remove(sign))
	opens("once the disk is given up", true)
}

func TestARestoredNodeWithNoStoreIsNotCalledDamaged(t *testing.T) {
	t.Parallel()
	node := t.TempDir()
	must(t, os.WriteFile(filepath.Join(node, folder.RestoredFile), nil, 0o600))
	if damage := start(t, node).Damage(); damage != "" {
		t.Error(damage)
	}
}

func TestACopiedStoreMayHaveOldSettingsUnlessTheFolderIsAheadOfIt(t *testing.T) {
	t.Parallel()
	r := start(t, newNode(t))
	r.add(disk.Own, []byte("mail"))
	r.Close()
	if identify(r.node) == (fileID{}) {
		t.Skip("this file system does not tell a file from its copy")
	}
	whole, data, oldData := t.TempDir(), filepath.Join(r.node, folder.DataDir), t.TempDir()
	must(t, errors.Join(os.CopyFS(whole, os.DirFS(r.node)), os.CopyFS(oldData, os.DirFS(data))))
	if origin := start(t, whole).Origin(); !origin.Copied || origin.Restored {
		t.Errorf("a whole copy has the origin %+v", origin)
	}
	r = start(t, r.node)
	r.add(disk.Own, []byte("later"))
	r.Close()
	must(t, errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(oldData))))
	if origin := start(t, r.node).Origin(); origin.Copied || origin.Suspect == "" {
		t.Errorf("an old data/ has the origin %+v", origin)
	}
}

func TestACopiedFolderWithNoStoreCountsAsRestored(t *testing.T) {
	t.Parallel()
	r := start(t, newNode(t))
	r.add(disk.Own, []byte("mail"))
	r.Close()
	must(t, os.RemoveAll(filepath.Join(r.node, folder.DataDir)))
	if identify(r.node) == (fileID{}) {
		t.Skip("this file system does not tell a file from its copy")
	}
	image := t.TempDir()
	must(t, os.CopyFS(image, os.DirFS(r.node)))
	start(t, image).expect(restored)
	start(t, r.node).expect(empty)
}
