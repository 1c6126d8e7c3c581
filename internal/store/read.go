package store

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sort"

	"github.com/syndtr/goleveldb/leveldb/journal"

	"harborline.example/voltmesh/internal/disk"
)

// A scanner passes over a segment's records, and skips what is damaged.
type scanner struct {
	chunks  *journal.Reader
	source  *io.SectionReader
	tag     uint32
	body    io.Reader
	scratch [4]byte
}

func (s *scanner) start(file io.ReaderAt, seg segment, block int64) {
	if s.chunks == nil {
		s.chunks = new(journal.Reader)
	}
	s.source, s.tag = io.NewSectionReader(file, 0, seg.size), seg.tag()
	s.source.Seek(block*blockSize, io.SeekStart)
	const strict, checksums = false, true
	s.chunks.Reset(s.source, nil, strict, checksums)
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
	}
}

func (s *scanner) label() (l label, ok bool) {
	_, err := io.ReadFull(s.body, s.scratch[:])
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
	return err == nil && uint64(n)+uint64(rest) == l.size
}

// A cursor stays where the last read ended, so that reading a log in order reads each block once.
type cursor struct {
	scanner
	file *os.File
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
		c.file, err = os.Open(f.path(seg.name))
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
	if c.file != nil {
		c.file.Close()
	}
	c.file, c.name = nil, ""
}
