package daemon

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync"

	"harborline.example/voltmesh/internal/folder"
	"harborline.example/voltmesh/internal/node"
)

const cacheFile = "cache"

// A cache keeps what the node has learnt of the network over a restart. Losing it costs only time, so the file is never
// synced and no failure is reported. It is a CRC-32 and then the node's bytes.
type cache struct {
	path    string
	writing sync.WaitGroup

	mu      sync.Mutex
	next    []byte // the latest that is not yet being written
	waiting bool   // next is set
	busy    bool
}

func newCache(nodeDir string) *cache {
	return &cache{path: filepath.Join(nodeDir, folder.DataDir, cacheFile)}
}

func (c *cache) load() []byte {
	file, err := os.Open(c.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	b, _ := io.ReadAll(io.LimitReader(file, crc32.Size+node.MaxCache))
	if len(b) <= crc32.Size || binary.BigEndian.Uint32(b) != crc32.ChecksumIEEE(b[crc32.Size:]) {
		return nil
	}
	return b[crc32.Size:]
}

// save never waits for the disk. Of the saves that come during a write, only the last is written.
func (c *cache) save(b []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.next, c.waiting = b, true
	if !c.busy {
		c.busy = true
		c.writing.Go(func() {
			for b, ok := c.take(); ok; b, ok = c.take() {
				c.write(b)
			}
		})
	}
}

func (c *cache) take() (b []byte, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b, ok = c.next, c.waiting
	c.next, c.waiting, c.busy = nil, false, ok
	return b, ok
}

// write always uses the same temporary name, so that crashes leave no files to pile up.
func (c *cache) write(b []byte) {
	aside := c.path + ".new"
	sum := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(b))
	if os.WriteFile(aside, append(sum, b...), 0o600) != nil || os.Rename(aside, c.path) != nil {
		os.Remove(aside)
	}
}

// close waits for the last save.
func (c *cache) close() { c.writing.Wait() }
