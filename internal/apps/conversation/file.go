package conversation

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

// kindNote is the kind of a line that is for the book alone.
const kindNote client.EntryKind = "note"

// A place is a message's number in its run. Releases up to 891f273 wrote none.
type place struct {
	Run    uint64 `json:"run,omitempty"`
	Number uint64 `json:"n,omitempty"`
	Apart  bool   `json:"apart,omitempty"` // from its run's span; see Book.apart
	// Turn is a received message's own. A sent one has that of the last received before it, if the book knew.
	Turn turn `json:"turn,omitzero"`
	// Tick stands for the time of a sent message, if that is not past the last one's.
	Tick int64 `json:"tick,omitempty"`
}

// A line is an entry on disk.
type line struct {
	client.Entry
	Copied string `json:"copied,omitempty"` // how far the inbox has been copied
	// Release 245135b wrote Passed instead. It dropped unread messages below that, so it counts only for erasing.
	Passed   string   `json:"inbox,omitempty"`
	ShownIDs []string `json:"shown_ids,omitempty"` // a page has shown these earlier messages
	Shown    bool     `json:"shown,omitempty"`     // or this one
	// Holds lists the received messages of a file that was written afresh.
	Holds []messageKey `json:"holds,omitzero"`
	// Removed lists those that went while the inbox may still have had them past the cursor.
	Removed []messageKey `json:"removed,omitempty"`
	// Spans says how far each run's messages have been in the file, also those that it has let go.
	Spans map[uint64]span `json:"spans,omitempty"`
	// Inherited is in the first line that is added to a file, and in the lists of one that was written afresh.
	Inherited *inheritance `json:"inherited,omitempty"`
	// NotedIn is the term in which a note was made. Releases up to 9ca07a8 wrote none.
	NotedIn uint64 `json:"noted_in,omitempty"`
	place

	size     int64
	damaged  bool
	fromNote bool
}

var gap = line{Entry: client.Entry{Kind: client.EntryGap}}

func copiedTo(cursor string) line { return line{Entry: client.Entry{Kind: kindNote}, Copied: cursor} }

func readMark(with string, ids ...string) line {
	return line{Entry: client.Entry{Kind: kindNote, With: with}, ShownIDs: ids}
}

// A line's last field is the checksum of all before it. Earlier releases wrote none.
const sumField = `,"sum":"`

func sealed(fields []byte) []byte {
	return fmt.Appendf(slices.Clip(fields), "%s%08x\"}\n", sumField, crc32.ChecksumIEEE(fields))
}

func (l line) encode() []byte {
	text, err := json.Marshal(l)
	if err != nil { // only a time outside the years 0 to 9999 cannot be
		l.At = time.Time{}
		text, _ = json.Marshal(l)
	}
	return sealed(text[:len(text)-1])
}

func decode(text []byte) (l line, whole bool) {
	if end := bytes.LastIndex(text, []byte(sumField)); end >= 0 && !bytes.Equal(text, sealed(text[:end])) {
		return l, false
	}
	err := json.Unmarshal(text, &l)
	return l, err == nil && l.Kind != ""
}

// syncFile is replaced by a test.
var syncFile = (*os.File).Sync

// A file holds lines of JSON, oldest first. It is open only during a call, so that it costs an idle node nothing.
type file string

func fileIn(dir string) file { return file(filepath.Join(dir, fileName)) }

const absent = -1

// size is absent only for a file that is surely not there. One that cannot be looked at counts as large.
func (f file) size() int64 {
	switch info, err := os.Stat(string(f)); {
	case err == nil:
		return info.Size()
	case errors.Is(err, os.ErrNotExist):
		return absent
	}
	return math.MaxInt64
}

// scan visits the lines from an offset on, until visit returns false. A damaged line is a gap.
func (f file) scan(offset int64, visit func(line) bool) error {
	opened, err := os.Open(string(f))
	if err != nil {
		return err
	}
	defer opened.Close()
	var size int64
	for in := bufio.NewReader(io.NewSectionReader(opened, offset, 1<<62)); ; {
		text, err := in.ReadBytes('\n')
		if err != nil && err != io.EOF {
			return err
		} else if len(text) == 0 {
			return nil
		}
		if size += int64(len(text)); string(text) == "\n" {
			continue
		}
		l, whole := decode(text)
		if err != nil || !whole {
			l = line{Entry: gap.Entry, damaged: true}
		}
		if offset += size; l.Kind == client.EntryReceived && l.Turn == (turn{}) {
			l.Turn = turn{0, uint64(offset)}
		}
		if l.size, size = size, 0; !visit(l) {
			return nil
		}
	}
}

// append syncs lines to the end of the file, and sets their sizes. They begin with a line break, so that they do
// not join a line that a crash cut short.
func (f file) append(lines []line) error {
	text, before := []byte{'\n'}, 0
	for i := range lines {
		text = append(text, lines[i].encode()...)
		lines[i].size, before = int64(len(text)-before), len(text)
	}
	opened, err := os.OpenFile(string(f), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer opened.Close()
	size, err := opened.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if _, err = opened.Write(text); err == nil {
		err = syncFile(opened)
	}
	if err != nil {
		return errors.Join(err, opened.Truncate(size))
	}
	return nil
}

// sync makes the file outlive a power cut, though the process that wrote it was killed before its own sync.
func (f file) sync() error {
	opened, err := os.Open(string(f))
	if err != nil {
		return err
	}
	defer opened.Close()
	return errors.Join(syncFile(opened), folder.SyncDir(filepath.Dir(string(f))))
}

// replace gives the file the lines that fill puts, or leaves it as it is.
func (f file) replace(fill func(put func(line)) error) error {
	if err := f.writeAside(fill, func(path string) error { return os.Rename(path, string(f)) }); err != nil {
		return err
	}
	return folder.SyncDir(filepath.Dir(string(f)))
}

// writeAside syncs those lines to another file, which lasts until use returns.
func (f file) writeAside(fill func(put func(line)) error, use func(path string) error) error {
	aside, err := os.OpenFile(string(f)+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(aside.Name())
	defer aside.Close()
	buffer := bufio.NewWriter(aside) // it keeps its first error for Flush
	err = fill(func(l line) { buffer.Write(l.encode()) })
	if err := errors.Join(err, buffer.Flush(), aside.Sync()); err != nil {
		return err
	}
	return use(aside.Name())
}

func (f file) create() error {
	if err := folder.MakeDir(filepath.Dir(string(f))); err != nil {
		return err
	}
	return folder.Save(string(f), "")
}

func (f file) remove() error {
	for _, path := range []string{string(f) + ".new", string(f)} {
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	if err := folder.SyncDir(filepath.Dir(string(f))); !errors.Is(err, os.ErrNotExist) { // a person has none until she starts
		return err
	}
	return nil
}
