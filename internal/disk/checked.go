package disk

import (
	"encoding/binary"
	"hash/crc32"
)

// SumSize is what a CheckedCache adds to each file.
const SumSize = crc32.Size

// A CheckedCache loads only what was saved whole and under the same label. The zero value keeps nothing.
type CheckedCache struct {
	Files Cache
	Label []byte // says whose files these are, and in which format
}

func (c CheckedCache) sum(data []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(c.Label), crc32.IEEETable, data)
}

// Load implements Cache.
func (c CheckedCache) Load(name string) []byte {
	if c.Files == nil {
		return nil
	}
	file := c.Files.Load(name)
	if n := len(file) - SumSize; n > 0 && binary.BigEndian.Uint32(file[n:]) == c.sum(file[:n]) {
		return file[:n]
	}
	return nil
}

// Save implements Cache.
func (c CheckedCache) Save(name string, data []byte) {
	if len(data) > 0 {
		data = binary.BigEndian.AppendUint32(data, c.sum(data))
	}
	if c.Files != nil && len(data) <= MaxCache {
		c.Files.Save(name, data)
	}
}
