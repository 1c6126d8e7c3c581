package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
)

// released returns a folder with the store that release 245135b wrote in three boots.
func released(t *testing.T, node string) string {
	must(t, os.CopyFS(node, os.DirFS("testdata/245135b")))
	// Only the file's identity changes, so the store still has no stamp and no watermark.
	heads := filepath.Join(node, folder.DataDir, DirName, headsFile)
	for _, path := range []string{heads, filepath.Join(node, MarkFile)} {
		edit(t, path, func(b []byte) []byte {
			copy(b, header{file: identify(heads)}.encode())
			return b
		})
	}
	return node
}

// expectReleased takes the number of records that were added since.
func (r *rig) expectReleased(more int) {
	r.t.Helper()
	r.expect(trusted)
	records, own, clinic := numbered(61, 900), contentOf(r, disk.Own), contentOf(r, "clinic")
	if !own.equal(content{15, records[14 : 60+more]}) || !clinic.equal(content{1, records[:5]}) || len(r.Logs()) != 2 || r.Damage() != "" {
		r.t.Fatal(own, clinic, r.Logs(), r.Damage())
	}
}

// refusedByReleases is the check that bf5794b4 makes before it opens a store. The releases before it know fewer names.
func refusedByReleases(node string) bool {
	stores, _ := filepath.Glob(filepath.Join(node, folder.DataDir, "store-*.db"))
	return slices.ContainsFunc(stores, func(path string) bool {
		return !slices.Contains([]string{"store-1.db", "store-2.db", "store-3.db", "store-4.db", "store-5.db", "store-6.db"}, filepath.Base(path))
	})
}

func TestAReleasedStoreOpensWhole(t *testing.T) {
	t.Parallel()
	r := start(t, released(t, t.TempDir()))
	r.expectReleased(0)
	r.add(disk.Own, numbered(61, 900)[60])
	r.reopen().expectReleased(1)
}

func TestEarlierReleasesAreKeptOut(t *testing.T) {
	t.Parallel()
	built := withFile(t, format1)
	must(t, Build(built, identity.Certificate{}, false, func(add func(string, ...[]byte) error) error { return add(disk.Own, []byte("mail")) }))
	for what, node := range map[string]string{
		"new": start(t, newNode(t)).node, "upgraded": start(t, released(t, t.TempDir())).node, "converted": built,
	} {
		if !refusedByReleases(node) {
			t.Errorf("an earlier release would run on a store that is %s", what)
		}
	}
}

func TestAPowerCutAtEveryStepOfTheUpgrade(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for n := range uint64(1+len(earlierFormatFiles)) * seeds {
		node := released(t, t.TempDir())
		if n >= seeds {
			must(t, os.WriteFile(filepath.Join(node, folder.DataDir, earlierFormatFiles[n/seeds-1]), nil, 0o600))
		}
		p := newPlatter(n%seeds, node)
		must(t, filepath.WalkDir(node, func(path string, entry fs.DirEntry, err error) error {
			p.note(map[bool]string{false: "sync", true: "sync names"}[entry.IsDir()], path)
			return err
		}))
		(&rig{t: t, node: node, before: func(step, path string) error {
			p.boot(t, node, func(after *rig) { after.expectReleased(0) })
			if after := t.TempDir(); step == "write" {
				if p.cut(t, node, after); !refusedByReleases(after) {
					t.Fatalf("%s is written while an earlier release could still run", path)
				}
			}
			p.note(step, path)
			return nil
		}}).reopen().expectReleased(0)
	}
}

func TestAReleasedStoreOpensOnAReadOnlyDisk(t *testing.T) {
	t.Parallel()
	failure := error(syscall.EROFS)
	r := (&rig{t: t, node: released(t, t.TempDir()), before: func(string, string) error { return failure }}).reopen()
	r.expectReleased(0)
	last := numbered(61, 900)[60:]
	if err := r.do(disk.Own, disk.Write{Append: last}); !errors.Is(err, syscall.EROFS) || refusedByReleases(r.node) {
		t.Fatal(err)
	}
	failure = nil
	if r.add(disk.Own, last...); !refusedByReleases(r.node) {
		t.Error("an earlier release would run on the store")
	}
	r.reopen().expectReleased(1)
}

func TestALossThatAReleaseHadNotedIsNoNews(t *testing.T) {
	r, _ := healthy(t)
	edit(t, r.segments(disk.Own)[0], flip(-1))
	staysUntilOwnWrite(r.reopen(), damaged)
	own := r.log(disk.Own)
	head := own.head()
	_, head.holes = own.missing() // as format 2 has it
	must(t, r.heads.put(head, true))
	r.reopen().expect(trusted)
}
