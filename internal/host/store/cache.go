package store

import (
	"io"
	"os"
	"path/filepath"
	"sync"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
)

const cacheDir = "cache"

// cacheShare says that a file of the cache may take a sixteenth of the free space, so that mail does not miss it.
const cacheShare = 16

// A Cache is the [disk.Cache] in data/cache/. Losing one costs only time, so none is synced and no failure is reported.
// It is safe for concurrent use.
type Cache struct {
	dir     string
	writing sync.WaitGroup

	mu      sync.Mutex
	waiting map[string][]byte
	busy    bool
}

// NewCache returns the cache in a node's folder.
func NewCache(nodeDir string) *Cache {
	return &Cache{dir: filepath.Join(nodeDir, folder.DataDir, cacheDir), waiting: map[string][]byte{}}
}

// Load returns a file, or nil.
func (c *Cache) Load(name string) []byte {
	file, err := os.Open(filepath.Join(c.dir, name))
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() > disk.MaxCache {
		return nil
	}
	data := make([]byte, info.Size())
	if _, err := io.ReadFull(file, data); err != nil {
		return nil
	}
	return data
}

// Save replaces a file in the background, or removes it if data is empty. It replaces a save that is still waiting.
func (c *Cache) Save(name string, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting[name] = data
	if !c.busy {
		c.busy = true
		c.writing.Go(func() {
			for name, data, ok := c.take(); ok; name, data, ok = c.take() {
				c.write(name, data)
			}
		})
	}
}

func (c *Cache) take() (name string, data []byte, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, data := range c.waiting {
		delete(c.waiting, name)
		return name, data, true
	}
	c.busy = false
	return "", nil, false
}

// write always uses the same temporary name, so that crashes leave no files to pile up.
func (c *Cache) write(name string, data []byte) {
	path, aside := filepath.Join(c.dir, name), filepath.Join(c.dir, ".new")
	if _, _, free := statDisk(c.dir); len(data) == 0 || int64(len(data)) > (free-disk.FullReserve)/cacheShare {
		os.Remove(path)
		return
	}
	os.Mkdir(c.dir, 0o700)
	if os.WriteFile(aside, data, 0o600) != nil || os.Rename(aside, path) != nil {
		os.Remove(aside)
	}
}

// Close waits for the saves.
func (c *Cache) Close() { c.writing.Wait() }
