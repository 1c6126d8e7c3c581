package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"os"
	"slices"

	"github.com/syndtr/goleveldb/leveldb/util"

	"harborline.example/voltmesh/internal/disk"
)

const (
	// purgeFile is a segment's successor, until it takes that one's name.
	purgeFile = "purged.new"
	// formerFile is a second name, which keeps the segment's blocks for the stock. After a power cut it may still be the segment.
	formerFile = "purged.old"
	// mostSwaps is how often one purge can overwrite a file that a read has open as the segment.
	mostSwaps = 2
)

// purge writes segments again with some records replaced, and zeros for the dropped ones. Every record keeps its offset, so
// a read is right with either file, and so is a start after a power cut. A segment that cannot be written stays as it is.
func (s *Store) purge(l log, replace map[uint64][]byte) (log, error) {
	if s.secure() != nil || s.replaced() { // the next append reports that
		return l, nil
	}
	if l.name != disk.Own {
		if err := s.retireShared(); err != nil {
			return l, err
		}
	}
	s.space.sweep()
	s.space.stock.scrub()
	s.files.dropPurgeFiles()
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
		l.unpurged = slices.DeleteFunc(slices.Clone(l.unpurged), func(name string) bool { return name == seg.name })
		image := s.purged(seg, l.first, replace)
		if image == nil {
			continue
		}
		l.tail.partial = nil
		if err := s.rewrite(seg, image); errors.Is(err, errInDoubt) {
			return l, err
		} else if err != nil {
			l.unpurged = append(l.unpurged, seg.name)
		}
	}
	return l, nil
}

// Unpurged reports whether a segment of the own log has texts that a purge has failed to take out.
func (s *Store) Unpurged() bool {
	l := s.log(disk.Own)
	return slices.ContainsFunc(l.allSegments(), func(seg segment) bool { return slices.Contains(l.unpurged, seg.name) })
}

// rewrite borrows little of the reserve at first, since that may not come back.
func (s *Store) rewrite(seg segment, image []byte) error {
	err := s.space.with(0, func() error { return s.files.writePurged(image, os.O_CREATE|os.O_TRUNC) })
	if err == nil {
		return s.files.succeed(seg.name)
	} else if !full(err) {
		return err
	}
	s.space.changing.Lock()
	defer s.space.changing.Unlock()
	if err = s.rewriteFromStock(seg, image); err == errNoBlank && s.space.hoarding.Load() {
		err = s.rewriteThroughReserve(seg, image)
	}
	return err
}

// succeed gives the successor its segment's name.
func (f files) succeed(segment string) error {
	if err := f.rename(f.path(purgeFile), f.path(segment)); err != nil && exists(f.path(purgeFile)) {
		f.dropPurgeFiles()
		return err
	}
	return inDoubt(f.syncDir(f.dir)) // an append could go to a file that a power cut takes back
}

// rewriteFromStock swaps a segment with a file of the stock, for a disk that gives no freed block back.
func (s *Store) rewriteFromStock(seg segment, image []byte) error {
	err := s.files.link(s.files.path(seg.name), s.files.path(formerFile))
	if err == nil {
		err = s.space.stock.take(s.files.path(purgeFile), int64(len(image)), 0)
	}
	if err == nil {
		err = s.files.writePurged(image, 0)
	}
	if err != nil {
		s.files.dropPurgeFiles()
	} else if err = s.files.succeed(seg.name); err == nil {
		s.space.retire(s.files.path(formerFile))
		s.space.stock.scrub()
	}
	return err
}

// rewriteThroughReserve is for a segment that is longer than the stock's files. The reserve's file joins those for one swap,
// and a second one gives both their own blocks again.
func (s *Store) rewriteThroughReserve(seg segment, image []byte) error {
	reserve := s.files.path(reserveFile)
	size := holds(reserve)
	if size < int64(len(image)) || s.space.stock.put(reserve) != nil {
		return errNoBlank
	}
	defer s.space.stock.take(reserve, size, 0)
	err := s.files.syncDir(s.files.dir) // no power cut may leave a segment under the reserve's name as well
	for swaps := 0; swaps < mostSwaps && err == nil; swaps++ {
		err = s.rewriteFromStock(seg, image)
	}
	return err
}

func (f files) dropPurgeFiles() {
	f.remove(f.path(purgeFile))
	f.remove(f.path(formerFile))
}

func (f files) writePurged(image []byte, flags int) error {
	file, err := f.open(f.path(purgeFile), flags)
	if err == nil {
		err = writeAndSync(file, image)
		file.Close()
	}
	if err != nil {
		f.remove(f.path(purgeFile))
	}
	return err
}

// purged returns a segment's new bytes, or nil if it needs none or cannot be read.
func (s *Store) purged(seg segment, first uint64, replace map[uint64][]byte) []byte {
	dropped := func(index uint64) bool { return index < first && !s.unread.has(seg.name, index) }
	image, err := s.files.readAll(seg.name)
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
