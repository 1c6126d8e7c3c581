package conversation

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/folder"
)

// A file that grows past maxFile is cut to its newer half.
const maxFile = 8 << 20

// A line is an entry on disk. It may also say how far the inbox has been copied.
type line struct {
	client.Entry
	Inbox string `json:"inbox,omitempty"`
}

var gap = line{Entry: client.Entry{Kind: client.EntryGap}}

// A file holds lines of JSON, oldest first. It is open only during a call, so that it costs an idle node nothing.
type file string

// scan visits the whole lines from an offset on, each with the offset of the next, until visit returns false.
// A damaged line is a gap.
func (f file) scan(offset int64, visit func(l line, next int64) bool) error {
	opened, err := os.Open(string(f))
	if err != nil {
		return err
	}
	defer opened.Close()
	for in := bufio.NewReader(io.NewSectionReader(opened, offset, 2*maxFile)); ; {
		text, err := in.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if offset += int64(len(text)); len(text) == 1 {
			continue
		}
		var l line
		if json.Unmarshal(text, &l) != nil || l.Kind == "" {
			l = gap
		}
		if !visit(l, offset) {
			return nil
		}
	}
}

// append syncs lines to the end of the file, and returns its size. They begin with a line break, so that they do
// not join a line that a crash cut short.
func (f file) append(lines []line) (size int64, _ error) {
	text, err := encode([]byte{'\n'}, lines...)
	if err != nil {
		return 0, err
	}
	opened, err := os.OpenFile(string(f), os.O_WRONLY, 0)
	if err != nil {
		return 0, err
	}
	defer opened.Close()
	if size, err = opened.Seek(0, io.SeekEnd); err != nil {
		return 0, err
	}
	if _, err = opened.Write(text); err == nil {
		err = opened.Sync()
	}
	if err != nil {
		return 0, errors.Join(err, opened.Truncate(size))
	}
	return size + int64(len(text)), nil
}

// trim drops all but the newest lines, and leaves a gap that carries the inbox cursor in their place.
func (f file) trim(inbox string) error {
	old, err := os.ReadFile(string(f))
	if err != nil {
		return err
	}
	_, newest, _ := bytes.Cut(old[max(0, len(old)-maxFile/2):], []byte{'\n'})
	text, err := encode(nil, line{gap.Entry, inbox})
	if err != nil {
		return err
	}
	return f.replace(append(text, newest...))
}

func (f file) replace(text []byte) error { return folder.Save(string(f), string(text)) }

func (f file) remove() error {
	if err := os.Remove(string(f)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return folder.SyncDir(filepath.Dir(string(f)))
}

func encode(text []byte, lines ...line) ([]byte, error) {
	for _, l := range lines {
		one, err := json.Marshal(l)
		if err != nil {
			return nil, err
		}
		text = append(append(text, one...), '\n')
	}
	return text, nil
}
