package folder

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// A Small is a file that a running node rewrites, and that must take a change on a disk which others have filled.
//
// The file and a spare beside it each hold Room bytes of the disk more than the text needs. If no new file can be made, the spare is written and
// the two swap names, so a power cut still leaves the old text or the new one. That needs a file system that can set
// room aside, such as ext4, XFS, F2FS or tmpfs.
//
// Each method returns when its context ends, though a disk that hangs may carry it out later. Those on one path run one
// at a time, so a save that is late never overtakes one that was called after it had returned.
type Small struct {
	Path string
	Room int64
}

// padding, and any line ends after it, fill a spare that is longer than its text. To shorten it would give its room away.
const padding = "\n# the rest of this file is room for a full disk"

// patience is how long this package waits for such a file, where its caller gives no limit.
const patience = 3 * time.Second

// HangsAfter is how long a save may take on a disk that is only slow. It has two syncs, and may wait for another save.
const HangsAfter = 40 * time.Second

func briefly(work func(context.Context) error) error { return within(patience, work) }

func within(limit time.Duration, work func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return work(ctx)
}

// Unreadable reports whether an error is the disk's, and so says nothing of what a file holds, or whether it is there.
func Unreadable(err error) bool {
	errno, is := errors.AsType[syscall.Errno](err)
	return is && errno != syscall.ENOENT || errors.Is(err, context.DeadlineExceeded)
}

// turns has, by path, a channel that is full while a method is at the disk.
var turns sync.Map

func (f Small) inTurn(ctx context.Context, work func() ([]byte, error)) ([]byte, error) {
	stored, _ := turns.LoadOrStore(f.Path, make(chan struct{}, 1))
	turn, done := stored.(chan struct{}), make(chan struct{})
	var data []byte
	var err error
	select {
	case turn <- struct{}{}:
		go func() {
			if err = ctx.Err(); err == nil {
				data, err = work()
			}
			<-turn
			close(done)
		}()
	case <-ctx.Done():
	}
	select {
	case <-done:
		return data, err
	case <-ctx.Done():
		return nil, fmt.Errorf("the disk of %s does not answer: %w", f.Path, ctx.Err())
	}
}

// Read returns nothing for a file that is not there. After an error, the file may hold anything.
func (f Small) Read(ctx context.Context) ([]byte, error) { return f.inTurn(ctx, f.read) }

// Born is when the file was last saved or copied, or zero if the system does not say.
func (f Small) Born() time.Time { return birth(f.Path) }

// Save is like the function [Save].
func (f Small) Save(ctx context.Context, data []byte) error {
	_, err := f.inTurn(ctx, func() ([]byte, error) { return nil, f.save(data) })
	return err
}

// Edit is for a file that commands change too. It saves nothing unless it has read the file, and change has changed it.
// Like any of the work, change may run after Edit has returned.
func (f Small) Edit(ctx context.Context, change func(old []byte) ([]byte, error)) error {
	_, err := f.inTurn(ctx, func() ([]byte, error) {
		return nil, holding(filepath.Dir(f.Path), func() error { return f.edit(change) })
	})
	return err
}

// Reserve sets the room aside, and makes an empty file if there is none. It is due at a start.
func (f Small) Reserve(ctx context.Context) error {
	_, err := f.inTurn(ctx, func() ([]byte, error) {
		path, err := followLinks(f.Path)
		if err != nil {
			return nil, err
		}
		var size int64
		if info, err := os.Stat(path); err == nil {
			size = info.Size()
		}
		return nil, errors.Join(f.reserve(path, size), f.reserve(spareOf(path), size))
	})
	return err
}

func (f Small) read() ([]byte, error) {
	data, err := os.ReadFile(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return unpadded(data), err
}

func unpadded(data []byte) []byte {
	if text, found := bytes.CutSuffix(bytes.TrimRight(data, "\n"), []byte(padding)); found {
		return text
	}
	return data
}

func (f Small) edit(change func(old []byte) ([]byte, error)) error {
	old, err := f.read()
	if err != nil {
		return err
	}
	before := sha256.Sum256(old) // a copy may not fit a router
	data, err := change(old)
	if err != nil {
		return err
	}
	sum := sha256.Sum256(data)
	switch known, _ := settled.LoadAndDelete(f.Path); {
	case sum != before:
		err = f.save(data)
	case known != sum: // the save that wrote it may have failed in its sync
		err = saveBy(f.Path, func(string) error { return nil })
	}
	if err == nil {
		settled.Store(f.Path, sum)
	}
	return err
}

// settled has, by path, the sum of the text that this process's last edit knew to be on the disk.
var settled sync.Map

// padded is at least of that size, and is read as the data, however that ends.
func padded(data []byte, size int) []byte {
	if size <= len(data) && len(unpadded(data)) == len(data) {
		return data
	}
	data = append(bytes.Clone(data), padding...)
	return append(data, bytes.Repeat([]byte("\n"), max(0, size-len(data)))...)
}

func (f Small) save(data []byte) error {
	return saveBy(f.Path, func(path string) error {
		text, asRoot := padded(data, 0), os.Geteuid() == 0
		err := replaceWithRoom(path, text, asRoot, int64(len(text))+f.Room)
		if err == nil && f.Room > 0 {
			f.reserve(spareOf(path), int64(len(text))) // the next save tries again
		}
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			if err = swapIn(path, data); err != nil {
				err = replaceWithRoom(path, text, asRoot, 0)
			}
		}
		return err
	})
}

func spareOf(path string) string {
	return filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".spare")
}

func (f Small) reserve(path string, size int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if errors.Is(err, fs.ErrExist) {
		file, err = os.OpenFile(path, os.O_WRONLY|syscall.O_NOFOLLOW, 0)
	} else if dir, unknown := os.Stat(filepath.Dir(path)); err == nil && unknown == nil && os.Geteuid() == 0 {
		file.Chown(ownerOf(dir)) // a memory stick may have no owners
	}
	if err != nil {
		return err
	}
	defer file.Close()
	return setAside(file, size+f.Room)
}

func swapIn(path string, data []byte) error {
	if err := SyncDir(filepath.Dir(path)); err != nil { // or the spare may be the file again after a power cut
		return err
	}
	spare, err := os.OpenFile(spareOf(path), os.O_WRONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer spare.Close()
	info, err := spare.Stat()
	if err != nil {
		return err
	}
	if _, err := spare.Write(padded(data, int(info.Size()))); err != nil {
		return err
	}
	if err := spare.Sync(); err != nil {
		return err
	}
	return swapNames(spare.Name(), path)
}
