package store

import (
	"os"
	"testing"

	"harborline.example/voltmesh/internal/disk"
)

// The store of release 245135b wrote testdata/245135b, in three boots.
func TestAReleasedStoreOpensWhole(t *testing.T) {
	t.Parallel()
	r, records := &rig{t: t, node: t.TempDir()}, numbered(61, 900)
	must(t, os.CopyFS(r.node, os.DirFS("testdata/245135b")))
	// Only the file's identity changes, so the store still has no stamp and no watermark.
	for _, path := range []string{r.node + "/data/" + DirName + "/" + headsFile, r.node + "/" + MarkFile} {
		edit(t, path, func(b []byte) []byte {
			copy(b, header{file: identify(r.node + "/data/" + DirName + "/" + headsFile)}.encode())
			return b
		})
	}
	for more := range 2 {
		r.reopen().expect(trusted)
		own, clinic := contentOf(r, disk.Own), contentOf(r, "clinic")
		if !own.equal(content{15, records[14 : 60+more]}) || !clinic.equal(content{1, records[:5]}) || len(r.Logs()) != 2 || r.Damage() != "" {
			t.Fatal(own, clinic, r.Logs(), r.Damage())
		}
		r.add(disk.Own, records[60])
	}
}
