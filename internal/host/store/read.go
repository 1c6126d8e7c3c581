package store

import (
	"encoding/binary"
	"errors"
	"io"
	"sort"
	"sync"

	"github.com/syndtr/goleveldb/leveldb/journal"

	"harborline.example/voltmesh/internal/disk"
)

// A scanner passes over a segment's records, and skips what is damaged.
type scanner struct {
	chunks  *journal.Reader
	source  *io.SectionReader
	tag     uint32
	body    io.Reader
	scratch [maxFraming]byte

	// Since start:
	skipped    bool // something was not a whole record
	unreadable bool // the disk could not read a sector
}

// Drop is how the library reports damage.
func (s *scanner) Drop(error) { s.skipped = true }

// A patient file reads as zeros from a bad sector to the end of its block, so that the blocks after it are still read.
type patient struct {
	io.ReaderAt
	failed *bool
}

func (p patient) ReadAt(b []byte, offset int64) (int, error) {
	n, err := p.ReaderAt.ReadAt(b, offset)
	if !lost(err) {
		return n, err
	}
	clear(b[n:])
	*p.failed = true
	return len(b), nil
}

func (s *scanner) start(file io.ReaderAt, seg segment, block int64) {
	if s.chunks == nil {
		s.chunks = new(journal.Reader)
	}
	s.source, s.tag = io.NewSectionReader(patient{file, &s.unreadable}, 0, seg.size), seg.tag()
	s.skipped, s.unreadable = false, false
	s.source.Seek(block*blockSize, io.SeekStart)
	const strict, checksums = false, true
	s.chunks.Reset(s.source, s, strict, checksums)
}

// next returns the label of the next record and the block in which it begins, or io.EOF.
func (s *scanner) next() (l label, block int64, err error) {
	for {
		s.body, err = s.chunks.Next()
		if err != nil {
			return l, 0, err
		}
		read, _ := s.source.Seek(0, io.SeekCurrent)
		if l, ok := s.label(); ok {
			return l, (read - 1) / blockSize, nil
		}
		s.skipped = true
	}
}

func (s *scanner) label() (l label, ok bool) {
	_, err := io.ReadFull(s.body, s.scratch[:4])
	l.tag = binary.BigEndian.Uint32(s.scratch[:])
	for _, field := range [...]*uint64{&l.index, &l.behind, &l.size} {
		if err == nil {
			*field, err = binary.ReadUvarint(s.body.(io.ByteReader))
		}
	}
	return l, err == nil && l.tag == s.tag && l.behind < l.index && l.index < 1<<63 && 0 < l.size && l.size <= disk.MaxRecord
}

// whole reads the record into b, or as much of it as fits, and reports whether all of it is as its label says.
func (s *scanner) whole(l label, b []byte) bool {
	n, _ := io.ReadFull(s.body, b)
	rest, err := io.Copy(io.Discard, s.body)
	whole := err == nil && uint64(n)+uint64(rest) == l.size
	s.skipped = s.skipped || !whole
	return whole
}

// A cursor stays where the last read ended, so that reading a log in order reads each block once.
type cursor struct {
	scanner
	file file
	name string
	last uint64
}

var errDamaged = errors.New("it fails its checksum")

func (c *cursor) read(f files, seg segment, index uint64) (record []byte, err error) {
	defer func() {
		if err != nil {
			record = nil
			c.close()
		}
	}()
	from := seg.starts[sort.Search(len(seg.starts), func(i int) bool { return index < seg.starts[i].index })-1]
	if c.name != seg.name {
		c.close()
		c.file, err = f.openToRead(f.path(seg.name))
		if err != nil {
			return nil, err
		}
		c.name = seg.name
		c.start(c.file, seg, from.block)
	} else if c.last >= index || c.last+1 < from.index {
		c.start(c.file, seg, from.block)
	}
	c.last = index
	for {
		l, _, err := c.next()
		switch {
		case err == io.EOF && c.unreadable:
			return nil, errUnread
		case err == io.EOF:
			return nil, errDamaged
		case err != nil:
			return nil, err
		case l.index == index:
			if record := make([]byte, l.size); c.whole(l, record) {
				return record, nil
			}
		}
	}
}

func (c *cursor) close() {
	if c.file.File != nil {
		file := c.file
		briefly(new(sync.WaitGroup), func() { file.Close() })
	}
	c.file, c.name = file{}, ""
}

// eachRecord shows visit the whole records of a file in a segment's format. A part that cannot be read gives errUnread in the end.
func (f files) eachRecord(name string, scanner *scanner, visit func(l label, record []byte)) error {
	file, err := f.openToRead(f.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for scanner.start(file, segment{name: name, size: info.Size()}, 0); ; {
		l, _, err := scanner.next()
		switch {
		case err == io.EOF && scanner.unreadable:
			return errUnread
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		}
		if record := make([]byte, l.size); scanner.whole(l, record) {
			visit(l, record)
		}
	}
}
