package conversation

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/folder"
)

// kindNote is the kind of a line that is for the book alone.
const kindNote client.EntryKind = "note"

// A line is an entry on disk.
type line struct {
	client.Entry
	// Copied is how far the inbox has been copied. Release 245135b wrote "inbox" instead, and dropped unread messages
	// below that, so it does not count.
	Copied   string   `json:"copied,omitempty"`
	ShownIDs []string `json:"shown_ids,omitempty"` // a page has shown these earlier messages
	Shown    bool     `json:"shown,omitempty"`     // or this one

	size    int64
	damaged bool
}

var gap = line{Entry: client.Entry{Kind: client.EntryGap}}

func copiedTo(cursor string) line { return line{Entry: client.Entry{Kind: kindNote}, Copied: cursor} }

// A file holds lines of JSON, oldest first. It is open only during a call, so that it costs an idle node nothing.
type file string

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
		var l line
		if err != nil || json.Unmarshal(text, &l) != nil || l.Kind == "" {
			l = line{Entry: gap.Entry, damaged: true}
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
		one, err := json.Marshal(lines[i])
		if err != nil {
			return err
		}
		text = append(append(text, one...), '\n')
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
		err = opened.Sync()
	}
	if err != nil {
		return errors.Join(err, opened.Truncate(size))
	}
	return nil
}

// rewrite leaves out notes, and the oldest lines that are not unread, up to so many bytes. A gap takes their place.
// It also leaves out the unwanted lines that are not unread.
func (f file) rewrite(drop int64, inbox string, unread, unwanted func(line) bool) error {
	aside, err := os.OpenFile(string(f)+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(aside.Name())
	defer aside.Close()
	buffer := bufio.NewWriter(aside) // it keeps its first error for Flush
	out := json.NewEncoder(buffer)
	if drop > 0 {
		out.Encode(gap)
	}
	err = f.scan(0, func(l line) bool {
		if !unread(l) && (drop > 0 || l.Kind == kindNote || unwanted(l)) {
			drop -= l.size
		} else {
			out.Encode(line{Entry: l.Entry, Shown: l.Kind == client.EntryReceived && !unread(l)})
		}
		return true
	})
	out.Encode(copiedTo(inbox))
	if err := errors.Join(err, buffer.Flush(), aside.Sync()); err != nil {
		return err
	}
	if err := os.Rename(aside.Name(), string(f)); err != nil {
		return err
	}
	return folder.SyncDir(filepath.Dir(string(f)))
}

func (f file) create() error { return folder.Save(string(f), "") }

func (f file) remove() error {
	for _, path := range []string{string(f) + ".new", string(f)} {
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return folder.SyncDir(filepath.Dir(string(f)))
}
