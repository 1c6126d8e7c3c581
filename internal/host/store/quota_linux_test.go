package store

import (
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/disk"
)

func TestBlocksAreCountedInTheirOwnUnit(t *testing.T) {
	block, total, free := sizes(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4 << 10, Blocks: 3 << 10, Bavail: 1 << 10})
	if block != 4<<10 || total != 12<<20 || free != 4<<20 {
		t.Error(block, total, free)
	}
}

// underQuota returns a store with a quota of 5 MiB, which the disk's free space does not show, and a write for it.
func underQuota(t *testing.T) (r *rig, quota *atomic.Int64, records [][]byte) {
	r, quota, records = &rig{t: t, node: newNode(t)}, new(atomic.Int64), numbered(1, 60_000)
	r.growing = func(bytes int64) error {
		filepath.Walk(r.node, func(_ string, info fs.FileInfo, err error) error {
			if err == nil && !info.IsDir() {
				bytes += info.Size()
			}
			return nil
		})
		if bytes > quota.Load() {
			return syscall.EDQUOT
		}
		return nil
	}
	r.before = func(step, path string) error {
		if _, _, _, segment := parseSegmentName(filepath.Base(path)); segment && step == "write" {
			return r.growing(int64(len(records[0])))
		}
		return nil
	}
	quota.Store(5 << 20)
	return r.reopen(), quota, records
}

func TestTheReserveOutlastsAQuota(t *testing.T) {
	t.Parallel()
	r, quota, records := underQuota(t)
	for range 2 {
		for r.freshRoom().Free > 0 {
			r.add(disk.Own, records...)
		}
		if held := r.space.held(); held < fullReserve*3/4 {
			t.Fatal("the reserve has only", held)
		}
		r.add(disk.Own, records...) // as Room allows for what frees room
		r.reopen()
	}
	if quota.Store(20 << 20); r.freshRoom().Free <= 0 {
		t.Error("a raised quota gives no room")
	}
}

func TestRoomForUrgentMailOutlastsAQuota(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{5 << 20, 8 << 20} {
		r, quota, records := underQuota(t)
		for quota.Store(size); r.freshRoom().Free > fullReserve/4; {
			r.add(disk.Own, records...)
		}
		for range 2 {
			if room := r.freshRoom(); room.Free < fullReserve/8 {
				t.Fatal(size, room)
			}
			r.add(disk.Own, records...)
			r.reopen()
		}
	}
}

func TestFriendsSharesGoByTheQuota(t *testing.T) {
	r, quota, records := underQuota(t)
	for quota.Store(20 << 20); r.freshRoom().Used < quota.Load()*6/10; {
		r.add("clinic", records...)
	}
	if room := r.freshRoom(); room.Used < (room.Used+room.Free)/2 {
		t.Errorf("copies of %d bytes are still within their half", room.Used)
	}
	quota.Store(200 << 20)
	for range 10 {
		r.add(disk.Own, records...)
	}
	if room := r.freshRoom(); room.Free < room.Used || r.space.held() > fullReserve {
		t.Errorf("with the quota raised it has %+v, and holds %d bytes", room, r.space.held())
	}
}
