package store

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/long"
)

// mountImage makes a file system with the command mkfs.
func mountImage(t *testing.T, mib int64, mkfs ...string) string {
	image, dir := filepath.Join(t.TempDir(), "image"), t.TempDir()
	must(t, os.WriteFile(image, nil, 0o600))
	must(t, os.Truncate(image, mib<<20))
	for _, command := range [][]string{append(mkfs, "-q", image), {"mount", "-o", "loop", image, dir}} {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("this needs %s, and a kernel with that file system and loop devices: %v: %s", mkfs[0], err, out)
		}
	}
	t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	return dir
}

func TestTheReserveIsUsedOnAFullBtrfsDisk(t *testing.T) {
	long.Test(t)
	if !withMounts(t) {
		return
	}
	node := withSign(t, mountImage(t, 128, "mkfs.btrfs"))
	r := start(t, node)
	for range 100 {
		r.add(disk.Own, numbered(1, 50_000)...)
	}
	for range 2 { // a sync gives back what was set aside for the writes
		filler, err := os.Open(fill(t, node))
		must(t, err)
		must(t, errors.Join(filler.Sync(), filler.Close()))
	}
	for range 20 {
		r.add(disk.Own, numbered(1, 50_000)...)
		r.add(disk.Own, []byte("acknowledged"))
	}
	_, next := r.Span(disk.Own)
	must(t, r.do(disk.Own, disk.Write{Append: numbered(1, 100), DropBelow: next}))
	for range 60 {
		r.add(disk.Own, numbered(1, 50_000)...)
	}
	r.reopen().expect(trusted)
}

func TestSmallWritesGoOnOnAFullBtrfsDisk(t *testing.T) {
	long.Test(t)
	if !withMounts(t) {
		return
	}
	node := withSign(t, mountImage(t, 128, "mkfs.btrfs"))
	r := start(t, node)
	r.add(disk.Own, numbered(4, 15_000)...)
	for range 3 {
		fill(t, node)
		must(t, exec.Command("sync", "-f", node).Run())
	}
	for i := range 50 {
		if err := r.do(disk.Own, disk.Write{Append: numbered(1, 2000)}); err != nil {
			t.Fatalf("write %d failed with %d bytes in the reserve: %v", i, r.space.held(), err)
		}
	}
}

func TestASmallBtrfsDiskThatMailHasFilledHasRoomForUrgentMail(t *testing.T) {
	long.Test(t)
	if !withMounts(t) {
		return
	}
	r := start(t, withSign(t, mountImage(t, 32, "mkfs.btrfs", "--mixed")))
	for r.freshRoom().Free > fullReserve/4 {
		r.add(disk.Own, numbered(1, 60_000)...)
	}
	for i := range 100 {
		if room := r.freshRoom(); room.Free <= 0 {
			t.Fatalf("after %d urgent letters it has %+v", i, room)
		}
		r.add(disk.Own, numbered(1, 1000)...)
	}
}
