package store

import (
	"bytes"
	"io/fs"
	"os"
	"testing"

	"harborline.example/voltmesh/internal/disk"
)

func TestAPurgeLeavesNothingInAnyFile(t *testing.T) {
	secret, kept := []byte("do not tell him where I am"), numbered(3, 10)
	for _, stockIsShort := range []bool{false, true} {
		r := start(t, newNode(t))
		r.add(disk.Own, secret)
		must(t, r.do(disk.Own, disk.Write{Append: kept[:1], Purge: true}))
		if stockIsShort { // so it takes the dead segment
			must(t, os.Remove(r.space.stock.remove(0)))
		}
		must(t, r.do(disk.Own, disk.Write{Append: kept[1:2], DropBelow: 2}))
		must(t, r.do(disk.Own, disk.Write{Append: kept[2:], Purge: true}))
		node := os.DirFS(r.node)
		must(t, fs.WalkDir(node, ".", func(path string, _ fs.DirEntry, err error) error {
			if data, _ := fs.ReadFile(node, path); bytes.Contains(data, secret) {
				t.Errorf("%s still has it", path)
			}
			return err
		}))
		r.reopen().expect(trusted)
		if got := contentOf(r, disk.Own); !got.equal(content{2, kept}) {
			t.Errorf("the log has %v", got)
		}
	}
}
