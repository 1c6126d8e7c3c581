package store

import (
	"testing"

	"harborline.example/voltmesh/internal/disk"
)

// Friends get copies from then on, and one that had more than the disk would begin a catch-up.
func TestAWriteThatWasCalledWrittenOutlivesAPowerCut(t *testing.T) {
	t.Parallel()
	r, _, cut := watched(t)
	r.add(disk.Own, []byte("first"))
	note, written, checked := r.files.before, make(chan bool), make(chan bool)
	r.events.Written = func() { written <- true }
	r.heads.files.before = func(step, path string) error { <-checked; return note(step, path) }
	r.Commit(disk.Own, disk.Write{Append: [][]byte{[]byte("second")}})
	<-written
	defer close(checked)
	cut(func(after *rig) {
		if after.expect(trusted); string(after.Read(disk.Own, 2)) != "second" {
			t.Fatal(contentOf(after, disk.Own))
		}
	})
}
