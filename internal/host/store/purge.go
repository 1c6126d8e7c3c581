package store

import (
	"bytes"
	"encoding/binary"
	"io"
	"iter"
	"math"
	"os"
	"slices"

	"github.com/syndtr/goleveldb/leveldb/util"
)

const (
	// purgeFile is a segment's successor, until it takes that one's name.
	purgeFile = "purged.new"
	// formerFile is a second name, which keeps the segment's blocks for the stock. After a power cut it may still be the segment.
	formerFile = "purged.old"
)

// purge writes segments again with some records replaced, and zeros for the dropped ones. Every record keeps its offset, so
// a read is right with either file, and so is a start after a power cut. A segment that cannot be written stays as it is.
func (s *Store) purge(l log, replace map[uint64][]byte) (log, error) {
	if s.secure() != nil || s.replaced() { // the next append reports that
		return l, nil
	}
	s.space.sweep()
	s.space.stock.scrub()
	s.dropPurgeFiles()
	touched := map[string]bool{}
	for index := range replace {
		if l.has(index) {
			touched[l.segmentOf(index).name] = true
		}
	}
	for _, kept := range s.unread.of(l.name) {
		if !slices.ContainsFunc(l.allSegments(), func(seg segment) bool { return seg.name == kept.name }) {
			s.blankRead(kept)
		}
	}
	for _, seg := range l.allSegments() {
		if !touched[seg.name] && seg.first >= l.first {
			continue
		}
		image := s.purged(seg, l.first, replace)
		if image == nil {
			continue
		}
		err := s.space.with(int64(len(image)), func() error { return s.writePurged(image, os.O_CREATE|os.O_TRUNC) })
		stocked := full(err) && s.takeForPurge(seg, len(image))
		if stocked {
			err = s.writePurged(image, 0)
		}
		if err != nil {
			s.dropPurgeFiles()
			continue
		}
		l.tail.partial = nil
		if err := s.files.rename(s.files.path(purgeFile), s.files.path(seg.name)); err != nil && exists(s.files.path(purgeFile)) {
			s.dropPurgeFiles()
		} else if err := s.files.syncDir(s.files.dir); err != nil { // an append could go to a file that a power cut takes back
			return l, inDoubt(err)
		} else if stocked {
			s.space.retire(s.files.path(formerFile))
			s.space.stock.scrub()
		}
	}
	return l, nil
}

func (s *Store) dropPurgeFiles() {
	s.files.remove(s.files.path(purgeFile))
	s.files.remove(s.files.path(formerFile))
}

// takeForPurge makes a segment's successor of a file of the stock, for a disk that gives no freed block back.
func (s *Store) takeForPurge(seg segment, size int) bool {
	return s.files.link(s.files.path(seg.name), s.files.path(formerFile)) == nil && s.space.stock.take(s.files.path(purgeFile), int64(size), 0) == nil
}

func (s *Store) writePurged(image []byte, flags int) error {
	file, err := s.files.open(s.files.path(purgeFile), flags)
	if err == nil {
		err = writeAndSync(file, image)
		file.Close()
	}
	if err != nil {
		s.files.remove(s.files.path(purgeFile))
	}
	return err
}

// purged returns a segment's new bytes, or nil if it needs none or cannot be read.
func (s *Store) purged(seg segment, first uint64, replace map[uint64][]byte) []byte {
	file, err := s.files.openToRead(s.files.path(seg.name))
	if err != nil {
		return nil
	}
	defer file.Close()
	dropped := func(index uint64) bool { return index < first && !s.unread.has(seg.name, index) }
	image, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil || !seg.replaceIn(image, dropped, replace) {
		return nil
	}
	return image
}

func (s segment) replaceIn(image []byte, dropped func(index uint64) bool, replace map[uint64][]byte) (changed bool) {
	for chunks := range chunksOfRecords(image) {
		var data []byte
		for _, chunk := range chunks {
			data = append(data, chunk[chunkHeader:]...)
		}
		rest := bytes.NewBuffer(data)
		l, ok := (&scanner{body: rest, tag: s.tag()}).label()
		record, next := rest.Bytes(), replace[l.index]
		if dropped(l.index) {
			next = make([]byte, len(record))
		}
		if !ok || len(next) != len(record) || bytes.Equal(next, record) {
			continue
		}
		copy(record, next)
		for _, chunk := range chunks {
			data = data[copy(chunk[chunkHeader:], data):]
			binary.LittleEndian.PutUint32(chunk, checksum(chunk))
		}
		changed = true
	}
	return changed
}

// A chunk's header has its checksum 4, its length 2, and one of these types.
const (
	onlyChunk = 1 + iota
	firstChunk
	middleChunk
	lastChunk
)

func checksum(chunk []byte) uint32 { return util.NewCRC(chunk[chunkHeader-1:]).Value() }

// chunksOfRecords yields where each sound record lies, which the library's reader does not tell.
func chunksOfRecords(image []byte) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		var chunks [][]byte
		for block := range slices.Chunk(image, blockSize) {
			for len(block) >= chunkHeader {
				size, kind := chunkHeader+int(binary.LittleEndian.Uint16(block[4:])), block[chunkHeader-1]
				if size > len(block) || checksum(block[:size]) != binary.LittleEndian.Uint32(block) {
					chunks = nil
					break
				}
				if kind == onlyChunk || kind == firstChunk {
					chunks = [][]byte{block[:size]}
				} else if chunks != nil {
					chunks = append(chunks, block[:size])
				}
				if block = block[size:]; chunks != nil && (kind == onlyChunk || kind == lastChunk) {
					if !yield(chunks) {
						return
					}
					chunks = nil
				}
			}
		}
	}
}
