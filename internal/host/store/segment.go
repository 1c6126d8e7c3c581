package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"github.com/syndtr/goleveldb/leveldb/journal"
)

// LevelDB's log format cuts records into chunks, each with a checksum, so that none crosses the end of a block.
// A reader can therefore begin at any block, and damage costs no more than the rest of its block.
const (
	blockSize   = 32 << 10
	chunkHeader = 7
)

const sectorSize = 512

// A segment is one file of a log. Its name gives its first record, and is made only when all before that are synced.
type segment struct {
	name  string
	first uint64
	size  int64
	// starts has an entry for each block in which a record begins. It is the only index that is kept in memory.
	starts []beginning
	// Of a tail that this boot has written: the file's length, and what its last sector holds, or else the end of that.
	length  int64
	partial []byte
	// The start could not open it, or could not read a part.
	gone, unreadable bool
}

type beginning struct {
	index uint64
	block int64
}

func segmentName(log string, generation, first uint64) string {
	return fmt.Sprintf("%s.%d.%012d", log, generation, first)
}

func parseSegmentName(name string) (log string, generation, first uint64, ok bool) {
	log, rest, _ := strings.Cut(name, ".")
	a, b, _ := strings.Cut(rest, ".")
	generation, _ = strconv.ParseUint(a, 10, 63)
	first, _ = strconv.ParseUint(b, 10, 63)
	return log, generation, first, validName(log) && first > 0 && name == segmentName(log, generation, first)
}

func (s *segment) note(index uint64, block int64) {
	if len(s.starts) == 0 || s.starts[len(s.starts)-1].block < block {
		s.starts = append(s.starts, beginning{index, block})
	}
}

// tag binds records to their file, so that one which turns up in another file counts as damage.
func (s segment) tag() uint32 { return crc32.ChecksumIEEE([]byte(s.name)) }

// A label precedes each record, under the same checksum.
type label struct {
	tag    uint32
	index  uint64
	behind uint64 // how many records before this one were not yet synced when it was written
	size   uint64
}

// maxFraming bounds what a label and a chunk's header add to a record.
const maxFraming = 32

func (l label) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, l.tag)
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, l.index), l.behind), l.size)
}

// endOf returns where a record of n bytes, with its label, ends if it is appended at an offset.
func endOf(offset, n int64) int64 {
	for {
		room := blockSize - offset%blockSize - chunkHeader
		if n <= room {
			return offset + chunkHeader + n
		}
		offset, n = offset+chunkHeader+room, n-max(room, 0)
	}
}

var writers = sync.Pool{New: func() any { return journal.NewWriter(io.Discard) }}

var padding [blockSize]byte

// takesSectors reports whether the records can be written as whole sectors, without reading or growing the file.
func (s segment) takesSectors(records [][]byte) bool {
	return int64(len(s.partial)) == s.size%sectorSize && fitting(records, s.length-s.size-2*chunkHeader) == len(records)
}

// append writes records at the segment's end, and returns the longer segment. The first of them has the given index.
func (s segment) append(file io.WriterAt, direct bool, index uint64, records [][]byte) (segment, error) {
	w := writers.Get().(*journal.Writer)
	defer writers.Put(w)
	// The library's writer always begins a block. It is brought to the segment's end by a record that goes nowhere.
	out := &sink{file: file, offset: s.size / blockSize * blockSize, from: s.size, direct: direct, partial: s.partial}
	w.Reset(out)
	if used := s.size % blockSize; used > 0 {
		chunks, _ := w.Next()
		chunks.Write(padding[:used-chunkHeader])
	}
	s.starts = slices.Clip(s.starts)
	tag, buffer := s.tag(), make([]byte, 0, maxFraming)
	for i, record := range records {
		chunks, err := w.Next()
		if err != nil {
			return s, err
		}
		s.note(index+uint64(i), out.offset/blockSize)
		chunks.Write(label{tag, index + uint64(i), uint64(i), uint64(len(record))}.append(buffer))
		chunks.Write(record)
	}
	err := w.Close() // it reports the first error of any write
	s.size, s.partial = out.offset, out.partial
	return s, err
}

// A sink writes to a file in order, and leaves out what lies below from.
type sink struct {
	file         io.WriterAt
	offset, from int64
	direct       bool   // the file takes only whole sectors
	partial      []byte // see segment
}

func (s *sink) Write(b []byte) (n int, err error) {
	skip := min(max(s.from-s.offset, 0), int64(len(b)))
	fresh, at := b[skip:], s.offset+skip
	if s.offset += int64(len(b)); len(fresh) == 0 {
		return len(b), nil
	}
	if s.direct {
		sectors := aligned(roundUp(int64(len(s.partial)+len(fresh)), sectorSize))
		copy(sectors[copy(sectors, s.partial):], fresh)
		_, err = s.file.WriteAt(sectors, at-int64(len(s.partial)))
	} else {
		_, err = s.file.WriteAt(fresh, at)
	}
	if keep := int(s.offset % sectorSize); keep <= len(fresh) {
		s.partial = slices.Clone(fresh[len(fresh)-keep:])
	} else {
		s.partial = slices.Concat(s.partial[max(0, len(s.partial)+len(fresh)-keep):], fresh)
	}
	return len(b), err
}

// aligned returns zeros that begin at a multiple of the sector's size in memory.
func aligned(size int64) []byte {
	b := make([]byte, size+sectorSize)
	return b[-uintptr(unsafe.Pointer(&b[0]))%sectorSize:][:size]
}
