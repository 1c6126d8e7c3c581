package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/folder"
)

// FileName is the store's file. It carries the format's version, where no damage can change it.
const FileName = "store-1.db"

// salvageBatch bounds the bytes that a salvage holds in memory.
const salvageBatch = 4 << 20

var bucketName = []byte("records")

// errUnmappable is the one failure to make a file that will not pass with time.
var errUnmappable = errors.New("the store cannot be mapped into memory")

// A source shows its visitor records in order. They are valid only during the visit.
type source func(visit func(key, value []byte))

// Open opens or makes the store in dir. It reads every record. If it finds damage, it keeps what is intact, leaves
// the damaged file beside the new one, and says so through Damage. A full disk does not stop it: commits then fail
// until there is room.
func Open(dir string, events Events) (*Store, error) {
	s := &Store{path: filepath.Join(dir, FileName), events: events}
	s.undo.Store(new(overlay))
	if err := checkFormat(dir); err != nil {
		return nil, err
	}
	file, err := os.Open(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, s.start(func(func(key, value []byte)) {})
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	// A process that was killed in its last sync leaves a commit that can be read but that a power cut would undo.
	// The node is about to act on what it reads. If this fails the disk is failing, and so will the first commit.
	s.stats.Err = errors.Join(file.Sync(), folder.SyncDir(dir))
	if s.damage = auditFile(file, info.Size(), func(_, _ []byte) {}); s.damage == "" {
		db, err := openBolt(s.path)
		s.db.Store(db)
		return s, err
	}
	os.Remove(s.path + ".damaged")
	os.Link(s.path, s.path+".damaged") // for the owner's eyes only, so it may fail
	return s, s.start(func(visit func(key, value []byte)) { auditFile(file, info.Size(), visit) })
}

func checkFormat(dir string) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if other, _ := filepath.Match("store-*.db", entry.Name()); other && entry.Name() != FileName {
			return fmt.Errorf("%s is in a format that this program does not read: run the version that wrote it", filepath.Join(dir, entry.Name()))
		}
	}
	return err
}

// start makes the file. If the disk has no room for it, the records wait in memory.
func (s *Store) start(records source) error {
	err := s.create(records)
	if errors.Is(err, errUnmappable) || errors.Is(err, fs.ErrPermission) {
		return err
	}
	if s.stats.Err = err; err != nil {
		var held overlay
		records(func(key, value []byte) { held = append(held, disk.Change{Key: string(key), Value: bytes.Clone(value)}) })
		held = held.with(nil)
		s.undo.Store(&held)
	}
	return nil
}

// create builds a file aside and then renames it, so that a file under the store's name is always whole.
func (s *Store) create(records source) (err error) {
	dir, aside := filepath.Dir(s.path), s.path+".new"
	if err := folder.MakeDir(dir); err != nil {
		return err
	}
	os.Remove(aside)
	defer os.Remove(aside)
	db, err := openBolt(aside)
	if err != nil {
		return err
	}
	if err = fill(db, records, s.damage != ""); err == nil {
		err = os.Rename(aside, s.path)
	}
	if err == nil {
		err = folder.SyncDir(dir)
	}
	if err != nil {
		db.Close()
		return err
	}
	s.db.Store(db)
	return nil
}

func fill(db *bolt.DB, records source, salvaged bool) (err error) {
	var batch []disk.Change
	size := 0
	flush := func() {
		if err == nil {
			err = db.Update(func(tx *bolt.Tx) error {
				bucket, err := tx.CreateBucketIfNotExists(bucketName)
				if err != nil {
					return err
				}
				return apply(bucket, batch, salvaged)
			})
		}
		batch, size = nil, 0
	}
	records(func(key, value []byte) {
		batch = append(batch, disk.Change{Key: string(key), Value: bytes.Clone(value)})
		if size += len(key) + len(value); size > salvageBatch {
			flush()
		}
	})
	flush()
	return err
}

func openBolt(path string) (*bolt.DB, error) {
	// The list of free pages is rebuilt at each start: that saves a write in every commit, and it cannot be damaged.
	db, err := bolt.Open(path, 0o600, &bolt.Options{
		Timeout: time.Second, PageSize: pageSize, NoFreelistSync: true, NoStatistics: true,
	})
	if err != nil {
		return nil, explainOpen(path, err)
	}
	db.AllocSize = 256 << 10
	return db, nil
}

// explainOpen names the remedy for a failed mmap. bbolt passes on the bare number of that failure, and those of a
// failed read or write with a path.
func explainOpen(path string, err error) error {
	errno, bare := err.(syscall.Errno)
	switch {
	case bare && errno == syscall.ENOMEM:
		return fmt.Errorf("%s: %w (%v): raise the limit on the process's address space (ulimit -v)", path, errUnmappable, err)
	case bare && (errno == syscall.EINVAL || errno == syscall.ENODEV), strings.Contains(err.Error(), "madvise"):
		return fmt.Errorf("%s: %w (%v): some file systems, such as JFFS2, do not allow it; "+
			"make data/ a symbolic link to a folder on ext4, F2FS or UBIFS", path, errUnmappable, err)
	}
	return fmt.Errorf("opening %s: %w", path, err)
}
