package store

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

const stockDir = "stock"

// A stock is the part of the reserve that lies in files of a segment's size. One of those becomes a segment by a
// rename, and a dead segment takes its place in the same way. So neither needs an inode or a block from the system.
type stock struct {
	files files
	dir   string
	bytes atomic.Int64

	mu     sync.Mutex
	blanks []blank
}

type blank struct {
	path  string
	size  int64
	clean bool // it is known to have nothing of a segment
}

func newStock(f files) *stock {
	s := &stock{files: f, dir: filepath.Join(filepath.Dir(f.dir), stockDir)}
	entries, _ := os.ReadDir(s.dir) // what cannot be read is made again
	for _, entry := range entries {
		s.add(filepath.Join(s.dir, entry.Name()))
	}
	return s
}

// holds returns the bytes of a file that have blocks.
func holds(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return min(info.Size(), allocated(info))
}

func (s *stock) add(path string) {
	b := blank{path: path, size: holds(path)}
	s.blanks = append(s.blanks, b)
	s.bytes.Add(b.size)
}

func (s *stock) remove(i int) (path string) {
	b := s.blanks[i]
	s.blanks = slices.Delete(s.blanks, i, i+1)
	s.bytes.Add(-b.size)
	return b.path
}

func (s *stock) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.blanks)
}

// put takes a segment that is no longer needed.
func (s *stock) put(segment string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	path := filepath.Join(s.dir, rand.Text())
	err := s.files.rename(segment, path)
	if err == nil {
		s.add(path)
	}
	return err
}

// scrub overwrites what dead segments have brought with them, and empties a file if that fails. It writes noise, since
// zeros hold no blocks on a disk that compresses.
func (s *stock) scrub() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, b := range slices.Backward(s.blanks) {
		if b.clean {
			continue
		}
		file, err := s.files.open(b.path, 0)
		if err == nil {
			if !file.endsAt(0) {
				noise := make([]byte, b.size)
				rand.Read(noise)
				err = errors.Join(file.Truncate(b.size), writeAndSync(file, noise))
			}
			file.Close()
		}
		if s.blanks[i].clean = err == nil; err != nil {
			if s.files.release(s.remove(i), 0); exists(b.path) {
				s.add(b.path)
			}
		}
	}
}

var errNoBlank = errors.New("the stock has no such file")

// take makes a segment of a file that has so many bytes, all zeros, unless only so many files are left.
func (s *stock) take(segment string, least int64, left int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.blanks, func(b blank) bool { return b.size >= least })
	if i < 0 || len(s.blanks) <= left {
		return errNoBlank
	}
	b := s.blanks[i]
	file, err := s.files.open(b.path, 0)
	if err == nil {
		err = errors.Join(file.Truncate(b.size), writeAndSync(file, make([]byte, b.size)), file.Close())
	}
	if err == nil {
		err = s.files.rename(b.path, segment)
	}
	if err != nil && !lost(err) {
		return err
	}
	if s.remove(i); err != nil {
		return errNoBlank
	}
	return s.files.syncDir(s.dir) // no power cut may leave the segment in the stock as well
}

// shrink gives the system up to so many bytes of one file, and returns how many. An empty file goes only if there are
// more than are wanted.
func (s *stock) shrink(bytes int64, wanted int) (given int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.blanks, func(b blank) bool { return b.size > 0 })
	if i < 0 {
		return 0
	}
	had := s.blanks[i].size
	path := s.remove(i)
	if s.files.release(path, max(had-bytes, 0)); !exists(path) || had <= bytes && len(s.blanks) >= wanted && s.files.remove(path) == nil {
		return had
	}
	s.add(path)
	last := len(s.blanks) - 1
	s.blanks[0], s.blanks[last] = s.blanks[last], s.blanks[0] // so that the others stay whole
	return had - s.blanks[0].size
}

// fill brings the stock up to so many files of a size, with at most so many further bytes.
func (s *stock) fill(count int, size, free int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if os.Mkdir(s.dir, 0o700); !sameDisk(s.dir, s.files.dir) {
		return
	}
	blanks := s.blanks
	for len(blanks) < count {
		blanks = append(blanks, blank{path: filepath.Join(s.dir, rand.Text())})
	}
	var filled []blank
	var bytes int64
	for _, b := range blanks {
		if more := min(size-b.size, free); more > 0 {
			s.files.grow(b.path, b.size, b.size+more)
			b.size, free = holds(b.path), free-more
		}
		if b.size > 0 || exists(b.path) {
			filled, bytes = append(filled, b), bytes+b.size
		}
	}
	s.blanks = filled
	s.bytes.Store(bytes)
}

func sameDisk(a, b string) bool {
	x, errA := os.Stat(a)
	y, errB := os.Stat(b)
	return errA == nil && errB == nil && x.Sys().(*syscall.Stat_t).Dev == y.Sys().(*syscall.Stat_t).Dev
}

// grow gives a file of the reserve more blocks. It is not synced, since every boot does it again.
func (f files) grow(path string, held, want int64) error {
	if f.growing != nil {
		if err := f.growing(want - held); err != nil {
			return err
		}
	}
	file, err := files{}.open(path, os.O_CREATE)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = allocate(file.File, want); errors.Is(err, errors.ErrUnsupported) {
		// File systems for raw flash cannot allocate, and they compress.
		_, err = io.CopyN(io.NewOffsetWriter(file, held), rand.Reader, want-held)
	}
	return err
}

// release cuts a file of the reserve to a size. A full Btrfs disk has no room even for that, but can still remove it.
func (f files) release(path string, size int64) {
	if full(f.truncate(path, size)) && f.remove(path) == nil {
		f.syncDir(filepath.Dir(path)) // its blocks come back only then
	}
}

// allocates reports whether grow needs no writing.
func (f files) allocates(path string) bool {
	file, err := files{}.open(path, os.O_CREATE)
	if err != nil {
		return false
	}
	defer file.Close()
	return !errors.Is(allocate(file.File, 1), errors.ErrUnsupported)
}
