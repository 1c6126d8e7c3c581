package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"

	"harborline.example/voltmesh/internal/folder"
	disk "harborline.example/voltmesh/internal/olddisk"
)

// FileName is the store's file. It carries the format's version, where no damage can change it.
const FileName = "store-1.db"

// salvageBatch bounds the bytes that a salvage holds in memory.
const salvageBatch = 4 << 20

var bucketName = []byte("records")

// errUnmappable is the one failure to make a file that will not pass with time.
var errUnmappable = errors.New("the store cannot be mapped into memory")

// openFile opens every file that is to be written. Tests make it fail.
var openFile = os.OpenFile

// A source shows its visitor records in order. They are valid only during the visit.
type source func(visit func(key, value []byte))

// Open opens or makes the store in dir. It reads every record. If it finds damage, it keeps what is intact, leaves
// the damaged file beside the new one, and says so through Damage. A disk that is full or read-only does not stop
// it: commits then fail until that has passed.
func Open(dir string, events Events) (*Store, error) {
	s := &Store{path: filepath.Join(dir, FileName), events: events, commit: (*bolt.Tx).Commit}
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
	s.stats.Err = explainWrite(s.secure())
	if s.damage = auditFile(file, info.Size(), func(_, _ []byte) {}); s.damage == "" {
		db, err := openBolt(s.path, errors.Is(s.stats.Err, syscall.EROFS))
		s.db.Store(db)
		return s, explainWrite(err)
	}
	os.Remove(s.path + ".damaged")
	os.Link(s.path, s.path+".damaged") // for the owner's eyes only, so it may fail
	return s, s.start(func(visit func(key, value []byte)) { auditFile(file, info.Size(), visit) })
}

// secure makes the file outlive a power cut as it reads now. A process that was killed in its last sync, or whose
// last sync failed, leaves a commit that can be read but is not on the disk. Linux does not try a failed page again,
// so the meta pages are written afresh. Until this has succeeded, a commit could overwrite pages that the disk's
// meta pages still lead to.
func (s *Store) secure() error {
	file, err := openFile(s.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	metas := make([]byte, 2*pageSize)
	n, err := file.ReadAt(metas, 0)
	if err == nil || err == io.EOF {
		_, err = file.WriteAt(metas[:n], 0)
	}
	if err == nil {
		err = errors.Join(file.Sync(), s.syncNames())
	}
	s.secured = err == nil
	return err
}

// syncNames makes the file's name durable, and its directory's. bbolt syncs no directory, and the process that made
// this one may have died before it did.
func (s *Store) syncNames() error {
	dir := filepath.Dir(s.path)
	return errors.Join(folder.SyncDir(dir), folder.SyncDir(filepath.Dir(dir)))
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
		return explainWrite(err)
	}
	if s.stats.Err = explainWrite(err); err != nil {
		var held overlay
		records(func(key, value []byte) { held = append(held, disk.Change{Key: string(key), Value: bytes.Clone(value)}) })
		held = held.with(nil)
		s.undo.Store(&held)
	}
	return nil
}

// create builds a file aside and then renames it, so that a file under the store's name is always whole.
func (s *Store) create(records source) (err error) {
	aside := s.path + ".new"
	if err := folder.MakeDir(filepath.Dir(s.path)); err != nil {
		return err
	}
	os.Remove(aside)
	defer os.Remove(aside)
	db, err := openBolt(aside, false)
	if err != nil {
		return err
	}
	if err = fill(db, records, s.damage != ""); err == nil {
		err = os.Rename(aside, s.path)
	}
	if err == nil {
		err = s.syncNames()
	}
	if err != nil {
		db.Close()
		return err
	}
	s.secured = true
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
				return apply(bucket, batch, salvaged, func(string, []byte) {})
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

func openBolt(path string, readOnly bool) (*bolt.DB, error) {
	// The list of free pages is rebuilt at each start: that saves a write in every commit, and it cannot be damaged.
	db, err := bolt.Open(path, 0o600, &bolt.Options{
		Timeout: time.Second, PageSize: pageSize, NoFreelistSync: true, NoStatistics: true, ReadOnly: readOnly, OpenFile: openFile,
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

// explainWrite names the remedy for a disk that takes no writes at all.
func explainWrite(err error) error {
	switch {
	case errors.Is(err, syscall.EROFS):
		return fmt.Errorf("%w: the system may have made it so after disk errors; check the disk and mount it for writing", err)
	case errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("%w: the user who runs the node must be able to write data/ and the files in it", err)
	}
	return err
}
