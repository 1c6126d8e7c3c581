package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/disk"
)

const (
	reserveFile = "reserve"
	// The reserve has this size, or that of an eighth of the disk.
	fullReserve = 4 << 20
	// The node trims with the last eighth of the reserve. That must carry it over a segment, or no room would come back.
	segmentsInReserve = 16
	// So many of those are in the stock.
	segmentsInStock = 12
	stepsInSegment  = 16
	// A probe for a quota asks for so many segments past the reserve, and comes after each. That leaves the room for urgent mail.
	segmentsInProbe = 5
	// Btrfs refuses even a truncation while it still shows over 2 MB as free, so that much is not counted.
	cowMargin = 3 << 20
	// roomAge is how old the answer of Room may be.
	roomAge = time.Second
	// With ampleRoom it may be older, since each look wakes other threads. The reserve covers a disk that fills meanwhile.
	ampleRoom, ampleRoomAge = 1 << 30, 10 * time.Second
)

// space keeps the reserve, removes dead segments and measures the room. The reserve is a file that holds blocks,
// and the stock. It shrinks when a write finds the disk full, and grows back when there is room.
type space struct {
	files                         files
	size, block, reserve, segment int64
	withheld                      int64 // of the free space that the disk shows
	unjournaled                   bool  // see lacksJournal
	stock                         *stock
	// hoarding is set while blocks that are freed do not come back, as when root has filled the disk. The store then
	// frees none, and writes only where it has blocks.
	hoarding atomic.Bool
	// capped is set while a quota is near. The disk's free space is then not the node's, so the reserve takes all that is.
	capped atomic.Bool
	// curious is set when the store has grown enough to probe for one again.
	curious atomic.Bool
	quota   farQuota

	// The store's caller owns these.
	used      int64
	padding   int64 // of the own log
	probed    int64 // the least of that since the last probe for a quota
	refusedAt time.Time

	changing sync.Mutex // held during a tidy, and while the reserve is lent to a write
	sweeping sync.Mutex
	tidying  sync.WaitGroup

	mu                 sync.Mutex // never held during a write to the disk
	dead               []segment
	free               int64 // on the disk, in the reserve and in dead segments
	spent              int64 // by all writes so far
	short              bool  // the reserve should and can change its size
	stocked            bool  // this boot has filled the stock, as far as it can
	measured           time.Time
	hoardedAt, probeAt time.Time
	busy               bool // a tidy is about to start
}

func newSpace(f files) *space {
	block, total, _ := statDisk(f.dir)
	s := &space{files: f, stock: newStock(f), size: total, block: block, reserve: min(fullReserve, total/8/block*block)}
	s.segment = max(s.reserve/segmentsInReserve, 1)
	if copiesOnWrite(f.dir) {
		s.withheld = cowMargin
	}
	s.unjournaled = lacksJournal(f.dir)
	s.curious.Store(true)
	return s
}

// statDisk measures the disk on which dir is, or will be made. One that gives no size counts as large and empty.
func statDisk(dir string) (block, total, free int64) {
	var stat unix.Statfs_t
	err := unix.Statfs(dir, &stat)
	if errors.Is(err, unix.ENOENT) && dir != filepath.Dir(dir) {
		return statDisk(filepath.Dir(dir))
	}
	if err != nil {
		stat = unix.Statfs_t{}
	}
	return sizes(&stat)
}

func sizes(stat *unix.Statfs_t) (block, total, free int64) {
	if block = countingUnit(stat); block <= 0 || stat.Blocks == 0 {
		return 4 << 10, 1 << 40, 1 << 40
	}
	// Network file systems give the size of a transfer, which is not what a small file takes.
	return min(block, blockSize), int64(stat.Blocks) * block, int64(stat.Bavail) * block
}

// step is what a segment grows by. A small write takes more than it needs, unless the disk is nearly full.
func (s *space) step(small bool) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !small || s.free < 2*s.reserve {
		return s.block
	}
	return max(s.segment/stepsInSegment/s.block, 1) * s.block
}

// keepInOnePiece gives a log's tail the rest of its blocks, if the disk needs that and has them. The first step is left out,
// as many logs stay short.
func (s *space) keepInOnePiece(log string, file file, info fs.FileInfo) {
	if !s.unjournaled || info.Size() == 0 || s.hoarding.Load() || s.capped.Load() {
		return
	}
	if size := s.segmentFor(log) / s.block * s.block; allocated(info) < size && s.available() >= size {
		allocateAhead(file.File, size) // if that fails, it grows as on any other disk
	}
}

// ample reports whether the disk is far from full.
func (s *space) ample() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.free >= 2*s.reserve && !s.hoarding.Load()
}

// segmentFor is the size of a log's segments. Those of friends are small while the reserve is in use, since each
// friend may keep a whole one of dropped records.
// On a tiny disk the node's own are larger, or the ends of their last blocks would take too much of it.
func (s *space) segmentFor(log string) int64 {
	if log == disk.Own {
		return max(s.segment, min(2*s.segment, blockSize))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.free < s.reserve {
		return max(s.segment/stepsInSegment, s.block)
	}
	return s.segment
}

func (s *space) held() int64 { return holds(s.files.path(reserveFile)) + s.stock.bytes.Load() }

// measure is called with changing held, so that no block is counted twice.
func (s *space) measure() {
	s.mu.Lock()
	spent := s.spent
	s.mu.Unlock()
	_, _, free := statDisk(s.files.dir)
	held := s.held()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free, s.measured = held+log{segments: s.dead}.blocks(s.block), time.Now()
	if !s.capped.Load() {
		s.free += max(free-s.withheld, 0)
	}
	s.deduct(s.spent - spent)
	if free >= s.segment {
		s.hoarding.Store(false)
	}
	s.short = s.probeDue() || !s.hoarding.Load() && (held > s.reserve || free >= s.block && (held < s.reserve || !s.stocked || s.capped.Load() || s.curious.Load()))
}

// deduct is for bytes that the last measurement may have missed. It needs mu.
func (s *space) deduct(bytes int64) {
	if bytes > 0 {
		s.free, s.measured = s.free-bytes, time.Time{}
	}
}

// spend counts a write at once. A slow tidy holds up the next measurement, and new mail would meanwhile take the reserve.
func (s *space) spend(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spent += bytes
	s.deduct(bytes)
}

// probeDue needs mu.
func (s *space) probeDue() bool { return s.hoarding.Load() && time.Now().After(s.probeAt) }

// olderThan reports whether the room must be measured again.
func (s *space) olderThan(age time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.free >= ampleRoom && !s.short {
		age = ampleRoomAge
	}
	return time.Since(s.measured) >= age
}

func (s *space) room() disk.Room {
	if s.olderThan(roomAge) {
		s.refresh()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// A write rounds up to a block in each segment, and every record has its framing.
	free := s.free - s.block
	free -= free / (s.segment/s.block + 1)
	if time.Since(s.refusedAt) < roomAge {
		free = 0
	}
	// Trims write the own log again, and must not use up the reserve by that. So what it may grow is kept from new mail.
	free = max(free, 0) - s.reserve
	padding := min(s.padding, max(free, 0))
	return disk.Room{Size: s.size, Used: s.used + padding, Free: s.underQuota(free - padding), Reserve: s.reserve}
}

// refresh measures, and starts a tidy if there is work. It does not wait for the lock, whose holder will measure, nor
// long for a disk that hangs.
func (s *space) refresh() {
	if s.changing.TryLock() {
		briefly(&s.tidying, func() {
			defer s.changing.Unlock()
			s.measure()
		})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.busy && (s.short || len(s.dead) > 0) {
		s.busy = true
		s.tidying.Go(s.tidy)
	}
}

// refused notes a failure that the free space does not show, such as a read-only disk. It is soon forgotten, so that
// the node tries again.
func (s *space) refused(err error) {
	if err != nil && !errors.Is(err, unix.ENOSPC) {
		s.refusedAt = time.Now()
	}
}

// settle counts a write that succeeded.
func (s *space) settle(grown int64, dead []segment) {
	s.used, s.refusedAt = s.used+grown, time.Time{}
	s.quota.used.Store(s.used)
	if s.probed = min(s.probed, s.used); s.used >= s.probed+s.segment {
		s.probed = s.used
		s.curious.Store(true)
	}
	s.spend(grown + log{segments: dead}.blocks(s.block))
	if s.discard(dead); grown != 0 || len(dead) > 0 || s.olderThan(0) {
		s.refresh()
	}
}

// discard takes segments that the heads on disk have let go of.
func (s *space) discard(dead []segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dead = append(s.dead, dead...)
	s.free += log{segments: dead}.blocks(s.block)
}

func (s *space) tidy() {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.mu.Lock()
	s.busy = false
	s.mu.Unlock()
	s.sweep()
	s.regain()
	s.measure()
}

// sweep removes the dead segments. One that cannot be removed is kept for the next sweep, and holds up no other.
func (s *space) sweep() (err error) {
	s.sweeping.Lock()
	defer s.sweeping.Unlock()
	s.mu.Lock()
	dead := slices.Clone(s.dead)
	s.mu.Unlock()
	swept := len(dead)
	dead = slices.DeleteFunc(dead, func(seg segment) bool {
		s.files.arrears.forgive(seg.name)
		failure := s.retire(s.files.path(seg.name))
		err = errors.Join(err, failure)
		return failure == nil
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dead = append(dead, s.dead[swept:]...)
	return err
}

// retire removes a segment, unless the stock needs its blocks or its inode.
func (s *space) retire(path string) error {
	if (s.hoarding.Load() && holds(path) > 0 || s.stock.count() < segmentsInStock) && s.stock.put(path) == nil {
		return nil
	}
	return s.files.remove(path)
}

// fromStock makes a segment with room for so many bytes. Friends' logs leave half of the stock to the node's own.
func (s *space) fromStock(log, path string, least int64) error {
	left := 0
	if log != disk.Own {
		left = segmentsInStock / 2
	}
	err := s.stock.take(path, least, left)
	if full(err) { // a file system that copies on write does not keep blocks for a file
		s.hoarding.Store(false)
	}
	return err
}

func (s *space) available() int64 {
	_, _, free := statDisk(s.files.dir)
	return free
}

// regain brings the reserve to its size as far as there is room, and fills the stock first.
func (s *space) regain() {
	s.mu.Lock()
	probe := s.probeDue()
	s.mu.Unlock()
	if probe {
		s.probe()
	}
	if s.hoarding.Load() {
		return
	}
	if free := s.available(); free >= s.block {
		s.stock.fill(segmentsInStock, s.segment/s.block*s.block, free)
		s.mu.Lock()
		s.stocked = true
		s.mu.Unlock()
	}
	path := s.files.path(reserveFile)
	if s.curious.Swap(false) || s.capped.Load() {
		if s.meetsQuota(path) {
			return
		}
		s.lookAhead(path)
	}
	held := holds(path) / s.block * s.block
	if lack := s.reserve - s.stock.bytes.Load() - held; lack < 0 {
		s.shed(path, held, -lack)
	} else if more := min(lack, s.available()); more > 0 {
		s.capped.Store(full(s.files.grow(path, held, held+more))) // Btrfs, too, shows room that it does not give
	}
}

// shed gives up what the reserve has too much. With ample room nothing waits for those blocks, so that needs no sync.
func (s *space) shed(path string, held, excess int64) {
	if excess > held || s.withheld > 0 || s.available() < s.reserve || os.Truncate(path, held-excess) != nil {
		s.lend(excess)
	}
}

// probe tries whether freed blocks come back by now. They first refill root's share of the disk, which is usually a 20th.
// So a large hoard tries with more than that, or it could keep the whole disk for good.
func (s *space) probe() {
	s.give(s.block)
	if s.held() < s.reserve+s.size/4 {
		return
	}
	for keep := s.held() - s.size/8; s.hoarding.Load() && s.held() > keep && s.give(roundUp(s.segment, s.block)) > 0; {
	}
}

// meetsQuota grows the reserve past its size, since the free space does not show a user's quota. If one stops it, it keeps
// what it has got. It does not try on a disk that is nearly full anyway, or where each block would have to be written.
func (s *space) meetsQuota(path string) bool {
	step, held := roundUp(s.segment, s.block), holds(path)/s.block*s.block
	want := s.reserve - s.stock.bytes.Load() + segmentsInProbe*step
	var err error
	if held < want && s.available() > 2*s.reserve && (s.capped.Load() || s.files.allocates(path)) {
		for ; held < want && err == nil; held += step {
			err = s.files.grow(path, held, held+step)
		}
	}
	s.capped.Store(errors.Is(err, unix.EDQUOT))
	return s.capped.Load()
}

// lend gives the system so many bytes of the reserve, and reports whether it can go on.
func (s *space) lend(bytes int64) bool {
	for bytes > 0 && !s.hoarding.Load() {
		given := s.give(min(bytes, roundUp(s.segment, s.block)))
		if given <= 0 {
			return false
		}
		bytes -= given
	}
	return !s.hoarding.Load()
}

// give frees up to so many bytes, and sees whether they come back. If not, it hoards, and has one block tried ever
// more rarely: it may only have been another write that took them. It never hoards on a file system that copies on
// write, where freed blocks show late and kept ones are of no use.
func (s *space) give(bytes int64) (given int64) {
	path := s.files.path(reserveFile)
	before, held := s.available(), holds(path)
	s.files.release(path, max(held-bytes, 0))
	if given = held - holds(path); given <= 0 {
		given = s.stock.shrink(bytes, segmentsInStock)
	}
	gone := given >= s.block && before < s.segment && s.available() <= before && !copiesOnWrite(s.files.dir)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hoarding.Swap(gone) {
		s.hoardedAt = time.Now()
	}
	s.probeAt = time.Now().Add(max(time.Since(s.hoardedAt), time.Second))
	return given
}

// with runs a write that needs about so many bytes. If the disk is full, it gives the write the dead segments' blocks
// and then more and more of the reserve.
func (s *space) with(need int64, write func() error) error {
	err := write()
	if !full(err) {
		return err
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	s.sweep()
	for give, more := roundUp(need, s.block)+s.block, true; more && full(err); give *= 2 {
		more = s.lend(give)
		err = write()
	}
	s.regain()
	s.measure()
	return err
}
