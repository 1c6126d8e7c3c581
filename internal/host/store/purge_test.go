package store

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"harborline.example/voltmesh/internal/disk"
)

var secret = []byte("do not tell him where I am")

func (r *rig) filesWith(text []byte) (paths []string) {
	node := os.DirFS(r.node)
	must(r.t, fs.WalkDir(node, ".", func(path string, _ fs.DirEntry, err error) error {
		if data, _ := fs.ReadFile(node, path); bytes.Contains(data, text) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestAPurgeLeavesNothingInAnyFile(t *testing.T) {
	kept, blank := numbered(2, 10), make([]byte, len(secret))
	for _, stockIsShort := range []bool{false, true} {
		r := start(t, newNode(t))
		r.add(disk.Own, secret)
		r.afresh().add(disk.Own, secret, kept[0], secret)
		if stockIsShort { // so it takes the dead segment
			must(t, os.Remove(r.space.stock.remove(0)))
		}
		must(t, r.do(disk.Own, disk.Write{DropBelow: 3}))
		must(t, r.do(disk.Own, disk.Write{Replace: map[uint64][]byte{4: blank}}))
		if r.add(disk.Own, kept[1]); r.filesWith(secret) != nil {
			t.Errorf("%s still have it", r.filesWith(secret))
		}
		for range 2 {
			if got := contentOf(r, disk.Own); !got.equal(content{3, [][]byte{kept[0], blank, kept[1]}}) {
				t.Errorf("the log has %q", got.records)
			}
			r.reopen().expect(trusted)
		}
	}
}

func TestPurgesAmongOtherWritesChangeOnlyTheirRecords(t *testing.T) {
	for seed := range seeds {
		r, want, random := start(t, newNode(t)), &disk.Memory{}, rand.New(rand.NewPCG(seed, 1))
		for i := range 60 {
			w := anyWrite(random, want, disk.Own)
			if i%2 == 1 {
				w = disk.Write{Replace: map[uint64][]byte{}}
				for index, next := want.Span(disk.Own); index < next; index += 1 + random.Uint64N(3) {
					w.Replace[index] = noise(random, len(want.Read(disk.Own, index)))
				}
			}
			want.Commit(disk.Own, w)
			want.Complete(disk.Own)
			if must(t, r.do(disk.Own, w)); random.IntN(8) == 0 {
				r.reopen()
			}
			same(t, r, want)
		}
	}
}

func TestAFailureAndAPowerCutAtEachStepOfAPurgeCostNoRecord(t *testing.T) {
	t.Parallel()
	kept, blank := numbered(2, 700), make([]byte, len(secret))
	for failing, reached := 1, true; reached; failing++ {
		r, p, _ := watched(t)
		r.add(disk.Own, kept[0], secret)
		want, steps, renamed := 2, 0, false
		check := func(after *rig) {
			got := contentOf(after, disk.Own).records
			if after.expect(trusted); len(got) < want || !bytes.Equal(got[0], kept[0]) || len(got[1]) != len(secret) {
				t.Fatalf("with step %d failing, the log has %q", failing, got)
			}
		}
		r.files.before = func(step, path string) error {
			if renamed {
				p.bytes[r.segments(disk.Own)[0]], renamed = p.bytes[r.files.path(purgeFile)], false
			}
			p.boot(t, r.node, check)
			if steps++; steps == failing {
				return syscall.EIO
			}
			p.note(step, path)
			renamed = step == "rename"
			return nil
		}
		err := r.do(disk.Own, disk.Write{Replace: map[uint64][]byte{2: blank}})
		if reached, r.files.before = steps >= failing, r.before; err != nil {
			r.reopen()
		}
		r.add(disk.Own, kept[1])
		want++
		p.boot(t, r.node, check)
	}
}

func FuzzAPurgeOfADamagedSegmentKeepsItsSoundRecords(f *testing.F) {
	seg := segment{name: "_own.0.1", first: 1}
	file, err := os.CreateTemp(f.TempDir(), "")
	must(f, err)
	defer file.Close()
	seg, err = seg.append(file, false, 1, slices.Concat(numbered(3, 30), numbered(4, 20_000), numbered(3, 30)))
	must(f, err)
	sound, _ := os.ReadFile(file.Name())
	f.Add(uint(0), []byte{})
	f.Add(uint(60), []byte{1, 2})
	f.Add(uint(blockSize+3), []byte{255, 255, 255})
	f.Fuzz(func(t *testing.T, at uint, damage []byte) {
		image := slices.Clone(sound)
		copy(image[at%uint(len(image)):], damage)
		read := func() (indexes []uint64, texts int) {
			var s scanner
			s.start(bytes.NewReader(image), seg, 0)
			for l, _, err := s.next(); err == nil; l, _, err = s.next() {
				if record := make([]byte, l.size); s.whole(l, record) {
					indexes, texts = append(indexes, l.index), texts+len(bytes.Trim(record, "\x00"))
				}
			}
			return indexes, texts
		}
		before, _ := read()
		seg.replaceIn(image, func(index uint64) bool { return index < 99 }, nil)
		if after, texts := read(); !slices.Equal(before, after) || texts != 0 {
			t.Errorf("it had %v, and has %v with %d bytes", before, after, texts)
		}
	})
}
